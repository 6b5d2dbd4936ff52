# W76: one cut-off node masked `WavelineDeliveryStalled`

**Found by** an independent model that ran Prometheus with the shipped rules while one of three analyzers was cut off.

**Cause.** The rule took the minimum over all nodes, including the cut-off node's stale 0. Stale gauges likewise masked
`WavelineNoRecords` and prolonged `WavelineAdvisoriesOpen`.

**Fix.** These rules exclude nodes that are not ready. Without any ready node they are silent, and `WavelineNoMajority` fires.

**Cost.** Operators must install the new rules.

**Test.** The case with a cut-off node in `deploy/prometheus/waveline.rules.test.yaml`.
