# oversized-request: a client that writes before it reads missed the answer 413

**Found by** a model that fixed stress-5.

**Cause.** The node answered without reading the body, and closed the connection. Closing a socket with unread data resets it, so the client's write failed.
The same happened for every other refusal, such as 404 and 503.

**Fix.** `UnreadBodyFilter` sends the response first, and then discards the rest of the body for up to 30 s.

**Remains.** A client that needs longer to write its body still gets a reset.

**Cost.** A refused request can hold its connection and a buffer of 16 KiB for that time.

**Test.** `RouteApiTest.answersAClientThatWritesARefusedBodyBeforeItReads`, whose three cases failed with a broken pipe.
