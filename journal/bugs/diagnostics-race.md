# A data race gave one window two digests

**Found** by an independent model testing the operator's tools, as a `verify` mismatch. With a rack link that was faulty from the start, `analyze` gave different diagnostics on one thread and on four.

**Cause.** The alarm on such a link clears the baselines of the hosts below it. `Inference` did that while the diagnostics read them on another thread.

**Fix.** The baselines are cleared after both have finished. From reading, `Inference` changes nothing else that the diagnostics read.

**Cost.** Not measured.

**Test.** `DetectorTest.anAlarmAtStartUpLeavesTheDiagnosticsOfItsWindow`.
