# A released route batch halted the node

**Found by** `ReleasedDataTest` in a full test run, before any release. The halt ended the test JVM without a message, so the log had to be sent to a file.

**Cause.** The digest of an unnumbered request was read from any bytes after a batch's frame. Batches of a09a53a7 have their feed's scope there. A short
scope made the decoder fail, and a long one would have been taken for a digest that all batches of the feed share.

**Fix.** Only version 3, which no release has written, has a digest.
