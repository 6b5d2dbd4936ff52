# routes-16: `trace` was exact on a hash that the cluster knew to be wrong

**Found** by an independent model testing routes.

**Symptom.** A rack's `ecmp_seed` was wrong, and `doctor` reported contradictions in 67% of its records. `trace` still answered `exact`, for 55 of
100 flows over another uplink than their records named.

**Cause.** The endpoint built its tracer without the switches that the analysis distrusts.

**Fix.** It reads them from the checkpoints of the latest window and of the traced one, and treats them as opaque.

**Remains.** An archived window has no checkpoint, so only the present distrust applies to it.

**Test.** `ContradictedHashTraceTest`.

**Cost.** A trace decodes the detector's state, and for an earlier time a second checkpoint. That was not measured on a large fabric.

## distrusted-hashes

**Symptom.** In a unit test, a rack's next hops were reversed, and its records had contradicted them. After a drain, the flows that had left
the faulty uplink were still slow, and their new uplink got a false alarm.

**Cause.** `ReroutedFlows` traced their earlier paths with the stated hash. So did `RouteProbes`, `Detours` and `PossiblePaths`.

**Fix.** All four treat the distrusted switches as opaque, like the count of the same window.

**Test.** `ReroutedFlowsTest`, whose control has the right order.
