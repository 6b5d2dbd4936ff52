# persistent-connections: long-lived connections hide faults

**Found** by a model running the [real-TCP lab](../decisions/real-tcp-lab.md).

**Cause.** Every record lasts the active timeout, so its throughput is the application's demand unless the fault limits it further.

**Open.** No fix was tried. In three simulated runs on connection pools, the detector named none of six host links with 3% loss or 20 ms of latency, and the oracle one.

**Test.** `EvaluationTest.namesFaultsIfNearlyAllConnectionsArePersistent`, expected to fail.
