# recount-3: one lossless switch with irregular numbers made every window incomplete

**Found by** an independent model testing the fix of [heavy-loss](heavy-loss.md), which caused it.

**How it showed.** One of 16 IPFIX switches advanced its number by 1 to 3,000. All 36 windows were incomplete, at a coverage down to 0.18.

**Cause.** One small gap made all gaps of a window count as loss, and a wide distribution nearly always has one.

**Fix.** A small gap only lets the window's sum of gaps exceed the limit of 24 messages each by eight such gaps. That covers the chance in the few gaps that heavy loss leaves. An allowance of four or three standard errors was tried first, and failed with six of seven and two of eight seeds.

**Undecidable.** Random steps whose mean is within that allowance deliver the same numbers as heavy loss, and count as loss, as in [export-3](export-3-irregular-numbers-stop-alarms.md).

**Test.** `TrueCoverageTest.statusIsRightWithAVariantOfTheExporters` with `RANDOM_STEPS`.

**Cost.** A busy switch that has always lost clearly over 96% of its datagrams is again reported as irregular, and its gaps do not count. Of seeds 20,000 to 20,299 of heavy loss, two have a wrong status, and both had one before.
