# routes-16: `trace` was exact on a hash that the cluster knew to be wrong

**Found** by an independent model testing routes.

**Symptom.** A rack's `ecmp_seed` was wrong, and `doctor` reported contradictions in 67% of its records. `trace` still answered `exact`, for 55 of
100 flows over another uplink than their records named.

**Cause.** The endpoint built its tracer without the switches that the analysis distrusts.

**Fix.** It reads them from the checkpoints of the latest window and of the traced one, and treats them as opaque.

**Remains.** An archived window has no checkpoint, so only the present distrust applies to it. `ReroutedFlows`, `RouteProbes` and `Detours` still
trace with the stated hashes.

**Test.** `ContradictedHashTraceTest`.

**Cost.** A trace decodes the detector's state, and for an earlier time a second checkpoint. That was not measured on a large fabric.
