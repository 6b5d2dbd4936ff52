# W57: a reverted withdrawal of a spine's routes closed an alarm

**Found** by an independent model testing verdicts. The alarm ended as `drained` 30 s into a withdrawal of 60 s.

**Cause.** A routed parallel link of another switch counted as proof of a drain.

**Fix.** The switch itself must also keep a route to that tier.

**Cost.** If a switch's only link to a tier is drained in that direction alone, the alarm closes after two minutes instead of 30 s.

**Test.** `EvidenceRetentionTest.keepsAnAlarmWhileTheFeedLacksTheRoutesOfASpine`.
