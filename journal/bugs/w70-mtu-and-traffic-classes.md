# W70: a wrong MTU and a starved traffic class raised alarms

**Found by** a model running events that the detector was not tuned on. A guest with too large an MTU got its host's link a `blackhole`, `flapping` or `loss` alarm. A class that a scheduler starved got a link between switches an alarm, under packet sampling also as a `blackhole` (W69).

**Cause.** In both, the fit took the affected flows for a hash of all flows, although their size or their service selects them. The wait in new connections was tested only for all sizes, and spared services only on host links.

**Fix.** `ConnectionOverhead` also tests a long constant wait in the new connections on which the host sends a full segment. `SignaturePolicy.checkTrafficClass` withholds an alarm between switches while a service is spared.

| Events | False alarms before | After |
| --- | --- | --- |
| 36 of `mtu_misconfiguration` in cloud traffic | 2 | 0 |
| 60 of `priority_starvation` in `full-link-sampled-packets.yaml` without port counters | 37 | 1 |

These seeds were used for the fix. The remaining alarm is for a full link whose load the records lack, and whose slow flows then fit a fault.

**Test.** `BlockingCausesTest.attributesAStallOfFullSegmentsToTheHostsMtu`, `SignaturePolicyTest.raisesNoAlarmBetweenSwitchesIfTheSparedFlowsAreThoseOfAService` and the run `mtu-misconfiguration:2758`.

**Cost.** Under packet sampling, an alarm between switches from the durations of flows needs four wins instead of one.

**Still open.** A NIC whose transmit queue hangs blocks a hash of the host's flows, which are the records of a partial blackhole. `BlockingCausesTest.raisesNoAlarmForAHangingTransmitQueue` is expected to fail, and
`findsAPartialBlackholeThatShowsOnlyInAttemptsToTheHost` demands a fault for the same flows.

## Fresh seeds

These runs are of commit 6b0b762b, each with and without port counters. Both settings gave the same false alarms.

| Runs | Events | False alarms |
| --- | --- | --- |
| `held-out --no-oracle --seeds 6 --first-seed 41000000` | 18 of each of the ten kinds, and 180 everyday ones | 0 |
| Eight runs of 700 s on `cloud` with 360 hosts, and only the six kinds that once raised alarms | 160 each of `pause_frames`, `microbursts` and `transmit_queue_hang`, 64 each of `mtu_misconfiguration` and `priority_starvation`, and 48 of `offload_regression` | 2 |

Six further runs of the second row were planned, and were stopped or not started for lack of time.

- **A hanging transmit queue** raised one, after 56 s. With one seed, `transmit_queue_hang` with `queues: 1` and an upward `blackhole` of all flows give captures that are identical byte for byte until the NIC's reset.
  With four queues and `flow_fraction: 0.25`, the simulator applies the same condition and only selects the flows with another salt. Both got a `blackhole` alarm, after 50 and 60 s. The records cannot separate them.
- **Two events on one host** raised the other. The host had an advisory for a wrong MTU during a `mtu_misconfiguration` of seven hosts, and then an `offload_regression` limited its flows to 896 Mbit/s. The alarm for `loss` came 143 s later.
  The probable cause is that each other cause is fitted alone, while loss explains both the waits and the ceiling. No fix was tried. It was later reproduced as [mtu-and-offload](mtu-and-offload.md).
