# stress-8: sixteen overview requests ended a node

**Found by** an independent model testing the API under stress.

**How it showed.** A node of 512 MiB had 10,000 maintenances with reasons of 1,000 characters.

**Cause.** Each response was built as a string, and copied several times.

**Fix.** The overview, the cluster status and all lists are written to the connection through a buffer of 64 KiB.

**Test.** `RequestLimitsTest.streamsALongResponseWithoutACopyOfIt`. Its first form bounded the allocated bytes, which depend on the compiler's escape analysis. It now requires a response before the value has been read.
