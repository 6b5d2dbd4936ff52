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
