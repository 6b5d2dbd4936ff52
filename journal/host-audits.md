# Detector A8 and W52: a host learned a fault that had no sudden onset

**Found** by independent models testing verdicts. A host link that was faulty from the start became its own baseline. A delay or a loss that grew slowly went into the
host's offsets until they had fallen threefold.

**Cause.** Only a step made a link a suspect. Healthy hosts differ by a factor of 20 and drift by a factor of 3, so a tighter limit on what they learn gave
[advisories for healthy hosts](w52-reference-baselines.md).

**Fix.** `HostAudits` samples such hosts in the background, and `HostAudit` attributes their flows with the offsets of a typical host or of the reference. Only if a link fault wins is the
baseline reset. Inference then sees a step, and must reach the alarm on new flows. A slow host never gets that far, so it gets no advisory.

## What failed

| Attempt | Result |
| --- | --- |
| Treating all flows of a host without a reference as a surge | An incast was never ruled out for loss. A surge is now twice the flows of the other direction |
| A usual load of zero | An ordinary load of 15 to 20% counted as congestion. Up to 20% is now usual |
| Auditing from 1.5 octaves, and only with excess deep outliers | Delays of 3 and 6 ms beside think times were not examined |
| Ending an audit as soon as the host won | It won on 26 flows of a lossy link. An audit now waits for 100 |
| Accepting any harm but a delay of under 0.45 ms | 25 false alarms in the 35 runs of `bin/check-scenarios`. A slow stack really adds up to 8 ms to each round trip, and its spread fits short timeouts. Without a fast reference, only blocking, long timeouts and a delay of over 15 ms count now. Those limits were set after these runs |

**Cost.** The checkpoint has the section `host_audits`, with a byte for each host. An audit takes one to four attributions. After an upgrade every slow host is audited once.

**Still open.** A fault from the start that adds under 15 ms, or that would get only an advisory, has the records of a slow, shaped or dead host, of which a fabric has thousands. It stays a suspect for the first
two minutes. A ramp is still named later than a step, because the baselines that start its audit lag.

**Tests.** `HostAuditTest`, and the host cases of `OpenMemoryBugsTest`.
