# W58: under packet sampling, a blackhole that returned unrepaired got no alarm

**Found** by an independent model testing verdicts. Alarm, drain and return were followed by no event for 600 s.

**Cause.** A collapse that routes had explained kept that mark until its traffic returned. In the same way, one that began in incomplete windows was too old once they ended.

**Fix.** A collapse stores how many route probes crossed the link before it. When as many do again in a complete window, it begins anew, together with the links that collapsed with it.

**Cost.** Up to 16 more links are probed in a window while collapses exist. `missing_traffic` has version 2; version 1 is read.

**Test.** `MissingTrafficTest.raisesAnotherAlarmIfABlackholeReturnsUnrepaired` and `raisesAnAlarmForABlackholeThatBeganInIncompleteWindows`.
