# A relay's first late messages went unreported

Found by an independent model testing the clients.

**Symptom.** After a cut of 60 s, 44% of a relay's messages were `late`. No rule fired, nothing was logged, and `doctor --relay` found no problem.

**Cause.** A status's series began at its first count, which `rate` ignores. Only the relay's own refusals were reported as problems.

**Fix.** All series start at 0. The cluster's `late` is logged, and `doctor` applies the rule's 5% to the counts since the start.

**Cost.** Not measured.

**Tests.** `MetricsServerTest`, `OnCallCommandsTest.doctorNamesARelayWithManyLateMessages`.
