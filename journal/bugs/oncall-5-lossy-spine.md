# oncall-5: a spine that dropped 5% raised nothing

Found by an independent model testing the FRR fabric. One of two spines caused 1,782 timeouts in two minutes, and `paths` called its links healthy.

**Cause.** Three quarters of all flows send their data or ACKs through that spine. The null model took the window's own rate of severe outliers, 15% in place of 0.04%, as healthy.

**Fix.** `CentralSwitches` compares the worst switch of each tier with the next one. If it is significantly worse, the window's rate is estimated without it. On captures of real TCP, 2%, 5% and 15% loss on a spine and 5% on a leaf get a `switch` advisory after 21 to 23 s.

**What failed.**

- With the null model corrected, a healthy leaf got an advisory too. See [oncall-2](oncall-2-dead-switch.md).
- Comparing a switch with the mean of its tier gave two false alarms on uplinks in a run with many slow hosts in one pod. Those slow all parallel switches, so the comparison is now with the next worst.
- Applying the correction when one link or bundle was at fault changed three unrelated tests. It is skipped if one neighbor has most of the outliers.
- Skipping it when the switch had 2.5 times the window's rate delayed the advisory for 2% loss from 23 s to 58 s, after two `link_set` advisories.

**Limit.** The test uses one window. With 500 flows a window and 15% of the spine's flows slow, it found nothing.

**Test.** `FailingSwitchesTest.namesOnlyTheLossySpineOfTwo`. The cost is one pass over all links for each deep band whose rate has risen, and was not timed.
