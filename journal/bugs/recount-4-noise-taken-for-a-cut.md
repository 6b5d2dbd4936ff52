# recount-4: a small sFlow fabric's noise was taken for a cut in the last second

**Found by** an independent model testing the fix of [last-second-cut](last-second-cut.md), which caused it.

**How it showed.** With 16 switches of 15 samples a second, a fluctuation of 10% and no loss, 1 of 57 windows was incomplete.

**Cause.** Three standard deviations sufficed for a shortfall of over a quarter. At 240 samples a second, counting noise reaches that.

**Fix.** The shortfall must also exceed five standard deviations of the counting noise, whose variance is known.

**Test.** `TrueCoverageTest.windowsAreCompleteIfASmallFabricFluctuates`.

**Cost.** Under 500 records a second, a cut in the last second must leave a dip of more than a quarter to be noticed. Seeds 20,000 to 20,299 of the cut of half of the agents still pass.
