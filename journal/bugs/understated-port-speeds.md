# An understated port speed made faults pass as congestion

**Found** by an independent model testing [the fix of detector E1](e01-overstated-speeds.md). Agents stated 4,294,967,295 bit/s or 1 Gbit/s for links of 25 Gbit/s, and none of six faults at 18% load got an alarm.

**Cause.** The ports' speed replaced the inventory's unless the link's usual load contradicted it.

**Fix.** The maximum of a 32-bit speed is ignored. A candidate whose port carries more than its stated speed keeps the inventory's from then on. All six faults now get an alarm at either speed.

**Cost.** The contradiction takes [two or more](cached-port-counters.md) counter samples.

**Still open.** A fault on a link whose load is close to the stated speed passes as congestion, while `doctor` reports the conflict. No fix is possible from these inputs:
they are those of a full link whose inventory is wrong. The expected failure is `OverstatedSpeedsTest.namesAFaultAtALoadCloseToAnUnderstatedSpeed`.

**Tests.** `OverstatedSpeedsTest.ignoresTheMaximumOfA32BitSpeed` and `ignoresASpeedThatThePortsOwnOctetsExceed`.
