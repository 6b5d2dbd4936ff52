# A truncated response looked complete

**Found by** an independent model's 30-minute test of membership changes with kills. `/api/v1/windows` answered 200 without its last 43 windows, 0.1 s after that
node received SIGKILL.

**Cause.** For a request with `Connection: close`, which Python's `urllib` always sends, Jetty marks the end of a long body only by closing the connection. The end of the
process, or the abort after an unavailable page, then gave a prefix of the list without an error. Other exceptions during a list did not abort the connection at all.

**Fix.** Such responses use chunked encoding, and every failure during a list aborts the connection. HTTP/1.0 has no chunks and remains ambiguous.

**Cost.** Responses to these requests have no `Content-Length`.

**Test.** `TruncatedResponseTest`.
