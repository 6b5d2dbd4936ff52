# final-4: shared variation of the traffic is taken for a cut

**Found by** an independent model testing the latest fixes.

**How it shows.** 16 IPFIX switches export 50 records a second each, multiplied in each second by one lognormal factor with a sigma of 0.3. Without loss, 2 of 210 windows are incomplete. Analysis version 12 had none.

**Cause.** From the code, `LastSecondLoss.hasSignificantShortfall` takes a shared fall of a quarter for a cut. That threshold was lowered so that real cuts are noticed, and the error is on the safe side.

**Open.** No fix has been tried, and it has no test yet.
