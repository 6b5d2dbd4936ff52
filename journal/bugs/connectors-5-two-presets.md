# connectors-5: with two presets for one switch, port errors raised no alarm

**Found by** an independent model testing the documented configuration.

**Cause.** Samples with and without error counters alternated, so the detector never had two consecutive intervals with
errors.

**Fix.** `PresetSelector` keeps each port to one preset, preferring one with error counters. Sources with the same
preset read the same counters, so a redundant Prometheus still takes over at once.

**Cost.** Another preset takes over only after 65 s.

**Test.** `CounterPollerTest.keepsAPortToThePresetWithErrorCountersWhileThatIsScraped`.
