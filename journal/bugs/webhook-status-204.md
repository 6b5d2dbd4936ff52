# A webhook's 204 with a length header blocked its feed

**Found by** an independent model testing receivers. The same events were retried without end.

**Cause.** The JDK's client fails a 204 that has a nonzero `Content-Length` or a `Transfer-Encoding`.

**Fix.** That failure counts as a confirmation. It has no type of its own and precedes the body handler, so its message identifies it.

**Cost.** Not measured.

**Test.** `FeedDeliveryTest.status204WithAContentLengthConfirms`.
