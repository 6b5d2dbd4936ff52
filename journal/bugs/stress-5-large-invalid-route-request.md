# stress-5: A large route request with an invalid line got a reset instead of 400

**Found** by an independent model testing the API with bad input.

**Symptom.** A client that writes its whole body before it reads lost its connection at each attempt, and never saw the cause.

**Cause.** The rest of the body was read only when the request exceeded the memory budget.

**Fix.** It is also read after an invalid line.

[oversized-request](oversized-request.md) covers a body that is refused for its length.

**Test.** `RouteApiTest.answersAClientThatWritesALargeInvalidBodyBeforeItReads`.

**Cost.** The answer waits for the end of the body.
