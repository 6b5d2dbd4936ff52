# duty-4: in a replay, a later fault undid the right drain

**Found by** an independent model testing drains in a replay of past data.

**How it showed.** A fault that began 45 s after the grant gave `not_helped` instead of `inconclusive`. From the code, an unused grant also never expired.

**Cause.** Both compared the time of the windows with the grant's time, which is the wall clock's.

**Fix.** The query of a replayed drain has the windows' time of its request. From log version 13, the expiry converts the window's time to the request's clock.

**Test.** `DrainLogTest.timesTheGrantOfAReplayByItsWindows`.

**Cost.** None.
