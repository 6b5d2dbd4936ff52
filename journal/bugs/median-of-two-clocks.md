# Of two clocks, the later one was the median

**Found by** an independent model testing the fix of W78. With two analyzers and one clock 2 hours ahead, the other node reported
`publication_lag`, and a mute of one minute lasted 121 minutes.

**Cause.** `PeerClocks` took the upper of the two middle times.

**Fix.** It takes the one nearer to the end of the latest window, which follows the exporters' clocks. Always taking the lower one would
let a slow clock hide a lag. A lag of over half a slow clock's error still selects that clock; a third running node removes the tie.

**Cost.** Not measured.

**Test.** `StateRecoveryTest.referenceTimeSelectsTheMedianOfTwoClocks`.
