# Alarms despite port counters, and odds that were never measured

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| Unsampled bulk copies raised alarms in fabrics with port counters | Loss did not wait for the counters, and a packet deficit beside a win skipped the test for a queue | The policy asks whether bulk flows are ruled out, also for deficits | `SignaturePolicyTest` |
| A bulk copy on a busy host counted as spare capacity | A full port had to be 25 points above its usual load. The counters' usual load was capped at 65%, and that of the records was not | Both are capped | `PortLoadTest` |
| An alarm for a pausing host said "over 400 times as likely" at odds of 21 | The text was a constant, while one cause had a lower threshold | No message states odds, and flapping on a host link needs 8 nats for an alarm | `SignaturePolicyTest`, `SuspectedFaultTest` |
| A bulk copy that loses packets in a shallow queue raised a loss alarm | Its records equal those of mild loss | An advisory, unless the fabric's queues are deep or counters show spare capacity | Scenario `lossy-bulk-copies`: 2 alarms before, and none now |
