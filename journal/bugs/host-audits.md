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
An independent model then found two regressions. An application on which 5% of the flows have always waited 200 ms got a loss alarm, so timeouts no longer count without a fast reference, and
loss from the start is not named. And the offsets of a typical host kept the alarm of a slower one open after the repair, so they now rise only to a quarter of the typical throughput.

## Results

These predate those two corrections.

| Runs on 128 to 320 hosts | 41da501f | With audits |
| --- | --- | --- |
| 8 ramps of 20 minutes on host links, used while fixing | 6 alarms | 8 |
| Host faults from the start that hurt 50 flows, with an alarm within 120 s | 0 of 27 | 4 of 30 on other seeds, and 8 within 200 s |
| 88 start-ups with many slow hosts, pools or other events | Not run | No alarm and no advisory |
| Three hours in which 8 hosts drift by factors of 1.4 to 4 and back | 1 advisory in the two hours run | The same one, and no alarm |

**Cost.** The checkpoint has the section `host_audits`, with a byte for each host. An audit takes one to four attributions. After an upgrade every slow host is audited once.

**Still open.** A fault from the start that adds under 15 ms, or that would get only an advisory, has the records of a slow, shaped or dead host, of which a fabric has thousands. It stays a suspect for the first
two minutes. A partial blackhole from the start is missed if the host is also half as fast as its peers. A ramp is still named later than a step, because the baselines that start its audit lag.

**Tests.** `HostAuditTest`, and the host cases of `OpenMemoryBugsTest`.
