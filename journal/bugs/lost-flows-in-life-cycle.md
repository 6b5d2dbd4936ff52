# Lost flows ended an advisory, or kept an alarm open

**Found** as two leads of an independent model testing verdicts. The advisory of an unreachable host ended as `relocalized` once its peers gave up. An alarm could not recover after the sampling interval rose over tenfold.

**Cause.** A silent host with few callers counted as another cause. The flows that recovery needs were a share of a frozen baseline.

**Fix.** Another cause ends an advisory only while both directions have flows, or if the port is down. The usual flows are scaled by the fabric's present arrivals. An alarm from switch counts also does not recover while a switch at its ends lacks records.

**Cost.** The advisory of a host that stays down lasts ten minutes longer, and ends as `drained`.

**Test.** `EvidenceRetentionTest.keepsTheAdvisoryOfAnUnreachableHostWhosePeersGiveUp` and `recoversAfterTheFabricHasLostMostOfItsRecords`.
