# `WavelineRelaySilent` missed a relay that had received nothing since its start

**Found by** an independent model reading the rules.

**Cause.** The rule required a counter above 0, to exempt unused embedded relays.

**Fix.** It covers every standalone relay, and an embedded one for a day after its counter was last above 0.

**Cost.** Not measured.

**Test.** The last case of `deploy/prometheus/waveline.rules.test.yaml`.
