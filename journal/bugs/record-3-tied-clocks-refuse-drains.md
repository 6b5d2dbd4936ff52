# record-3: with two running analyzers, one wrong clock refused every drain

**Found by** an independent model testing recorded histories with wrong clocks.

**Symptom.** One of three analyzers was down, and the localizer's clock was 120 s ahead. A safe drain got 409 after 2 s, because "no complete window decided it within 45 s".

**Cause.** In a tie, a request bore the clock nearer to the next window, but the localizer used its own.

**Fix.** Both take the clock nearer to the next window. That also dates the commits.

**Cost.** None was measured.

**Test.** `DrainClockTest.aTieOfClocksDatesACommitLikeARequest` failed before.
