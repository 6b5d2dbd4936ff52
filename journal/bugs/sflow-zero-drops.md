# sFlow sources without drops multiplied a shared counter

**Found by** an independent model testing the fix of W84. With 24 ports that repeat one `drops` counter and 24 that report 0, coverage was 0.80 instead of 0.99.

**Cause.** A sample with `drops` 0 overwrote the agent's latest counter, which limits what each source may add.

**Fix.** Such a sample sets only its own source's baseline.

**Cost.** Not measured.

**Test.** `SflowDecodingTest.countsASharedDropCounterOnceBesideASourceWithoutDrops`.
