# simulation-1848: a route feed never expired after a clock stepped back

**Found by** seed 1848 of the cluster simulation at `92923120`.

**Symptom.** `P4_MAJORITY_PUBLISHES`: in a regional outage, the clocks of both remaining analyzers were minutes behind, and no window was published.

**Cause.** The feed's timer does not run for a window in the future, and only wall clocks decided what the future is. The localizer also sampled
the other clocks only while that timer ran, so a step of its own clock alone had the same effect.

**Fix.** The present is at least a committed routing watermark, less its allowed lead of 5 s, plus the ticks since then. A watermark that is taken back
resets this bound. The localizer samples the clocks whenever delivered input lacks routes.

**Cost.** While most clocks are behind and no feed runs, windows lag by those 5 s, and by some more after each new attempt.

**Test.** `RouteFeedTimeoutTest.feedExpiresAfterClocksStepBackAndNoFutureWindowIsPublished` failed before with two and three wrong clocks of three. It also checks
the opposite error with senders that run ahead. Seed 1848 passes at `92923120` with the fix applied.
