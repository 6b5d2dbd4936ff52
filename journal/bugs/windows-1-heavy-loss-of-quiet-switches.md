# windows-1: heavy loss of a few quiet switches made all windows incomplete

**Found by** an independent model testing the latest coverage fixes.

**Symptom.** Three of 16 switches send one record in a datagram and lose 90% of them. Nearly every window had about 0.89 at a true 0.99.

**Cause.** The fix of [heavy-loss](heavy-loss.md) drew the size of their lost datagrams toward the mean of the whole fabric.

**Fix.** The lower bound of that size is the mean of the stream's own recent messages. None of 12 such scenarios has a wrong window, instead of all. Nor has any of 200 fresh scenarios with heavy loss from the start.

**Test.** `BurstCoverageTest.heavyLossOfQuietSwitchesLeavesWindowsComplete`.

**Cost.** The section `streams` has version 8, with 5 more bytes for each stream.
