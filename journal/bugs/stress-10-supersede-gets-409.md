# stress-10: a supersede took effect but got 409

**Found by** an independent model testing the API under stress.

**Cause.** The comment ended in half of a surrogate pair. The log stored `?` for it, so the endpoint did not recognize the event as that of the request.

**Fix.** Such a comment gets 400 and changes nothing.

**Test.** A row of the invalid requests in `HttpApiTest`.
