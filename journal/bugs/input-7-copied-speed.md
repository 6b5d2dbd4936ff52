# input-7, retest-6: one scrape of a lowered speed raised an alarm

**Found by** an independent model testing the counter connector with two presets.

**How it showed.** gnmic supplied a port's counters every 10 s, and node_exporter its speed every 30 s. A single reading of 25 instead of 100 Gbit/s raised `reduced_rate` on a healthy link.

**Cause.** The fix of recheck-3 copied that reading into each later sample, and the analysis took those for repeated readings.

**Fix.** A speed from another preset is used only once that preset has read it twice in a row.

**First attempt (retest-6).** A new reading went into one sample. An independent model then showed that two connectors, or one that restarts, put it into different samples, which raised the alarm again in three of three runs.

**Test.** `PresetSelectorTest`. Two tests of `CounterPollerTest` now give each speed a second reading.

**Cost.** After a change, the port's speed is unknown until the second reading.
