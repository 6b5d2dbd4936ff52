# known-52: a slow cable of a dual-homed host was learned as the host's drift

**Found by** the evaluation of bundles and dual-homed hosts. A cable at a twentieth of its rate slowed about 400 flows in two minutes, and was never named.

**Cause.** Its outliers were mild and its baseline was young, which counts as a host whose offset is still converging. The baseline was therefore not frozen, and had learned the fault 30 s after its onset. The comparison with the host's other cable had already told the two apart.

**Fix.** A host drifts on all its cables alike. `BaselineChange` takes no cable for drift that is slower than its siblings and not tied with them. The fault gets its `suspected_fault` advisory after 30 s.

**Test.** `FaultyCablesTest.namesACableWithATwentiethOfItsRate`, which was an expected failure.

**Still open.** A cable that blocks a part of the outbound flows leaves only a deficit of records, and stalls the inbound flows of both cables alike. In 120 runs, 54 of 105 such faults with at least 50 slow flows got an alarm, and 94 an alarm or advisory. `FaultyCablesTest.raisesTheAlarmOfACableThatBlocksSomeOutboundFlows` is expected to fail.
