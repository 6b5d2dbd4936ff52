# persistent-connections: long-lived connections hide faults

**Found** by a model running the [real-TCP lab](../decisions/real-tcp-lab.md).

**Cause.** Every record lasts the active timeout, so its throughput is the application's demand unless the fault limits it further.

**Open.** In three simulated runs on connection pools, the detector named none of six host links with 3% loss or 20 ms of latency, and the oracle one. In three runs of the test's scenario, neither named any.

**What the records hold.** One seed was simulated without a fault, with 20 ms and with 3% loss on one host link, with a request every 0.5 s. The host's 164 data records after the onset:

| Run | Median duration | Median size | ACKs for each data packet |
| --- | --- | --- | --- |
| Healthy | 9.10 s | 6.6 MB | 0.52 |
| 20 ms in each direction | 9.16 s | 6.0 MB | 0.52 |
| 3% loss | 9.12 s | 6.6 MB | 0.82 |

The delay leaves a tenth less traffic, as a tenth less demand would. The loss shows only in the ratio of ACKs. Using that needs a new source of evidence, with a baseline for each host and a calibration on real TCP, because receive offload and the size of requests change the ratio too.
Sampled headers already [name such loss](../../docs/packet-sampling.md).

**Attempt.** A prototype outside the detector paired each data record with the record of its ACKs. It compared the median ratio of their packets before and after the onset, for each host and direction.
One run had 120 hosts, three faults and five other events. Of the 191 pairs of host and direction that had ten records in both periods, four rose by more than 0.02:

| Cause | Rise in ACKs for each data packet |
| --- | --- |
| 3% loss in both directions | 0.35 from the host, and 0.29 toward it |
| 1% loss toward the host | 0.14 |
| `microbursts` that drop 1%, which are no fault | 0.13 |

So the ratio finds loss, but not latency, and it flags microbursts too. With one seed, 3% `loss` toward a host and `microbursts` with that loss rate and no delay give captures that are identical byte for byte.
Microbursts are estimated at 10,000 a week, so loss toward a host cannot get an alarm this way. Loss in both directions might. That was not built into the detector: the ratio comes from the simulator's own model of ACKs, and was not measured on real TCP.

**Test.** `EvaluationTest.namesFaultsIfNearlyAllConnectionsArePersistent`, expected to fail.
