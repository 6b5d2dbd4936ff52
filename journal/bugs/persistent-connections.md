# persistent-connections: long-lived connections hide faults

**Found** by a model running the [real-TCP lab](../decisions/real-tcp-lab.md).

**Cause.** Every record lasts the active timeout, so its throughput is the application's demand unless the fault limits it further.

**Open.** No fix was built. In three simulated runs on connection pools, the detector named none of six host links with 3% loss or 20 ms of latency, and the oracle one.

**What the records hold.** One seed was simulated without a fault, with 20 ms and with 3% loss on one host link, with a request every 0.5 s. The host's 164 data records after the onset:

| Run | Median duration | Median size | ACKs for each data packet |
| --- | --- | --- | --- |
| Healthy | 9.10 s | 6.6 MB | 0.52 |
| 20 ms in each direction | 9.16 s | 6.0 MB | 0.52 |
| 3% loss | 9.12 s | 6.6 MB | 0.82 |

The delay leaves a tenth less traffic, as a tenth less demand would. The loss shows only in the ratio of ACKs. Using that needs a new source of evidence, with a baseline for each host and a calibration on real TCP, because receive offload and the size of requests change the ratio too.
Sampled headers already [name such loss](../../docs/packet-sampling.md).

**Test.** `EvaluationTest.namesFaultsIfNearlyAllConnectionsArePersistent`, expected to fail.
