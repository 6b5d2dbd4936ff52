# last-second-cut: loss that began in a window's last second left it complete

**Found by** a model that ran further seeds of `TrueCoverageTest`.

**Symptom.** Half of 16 switches were cut off 0.6 to 1 s before a window's end. In 7 of 300 seeds the window had a coverage of 1.0 at a true 0.90 to 0.93. When all
began to lose 90% in the last 0.4 s, it had 0.98 at a true 0.93.

**Cause.** The peers' total shortfall had to exceed five standard deviations. Four seconds estimate that deviation poorly, and it included a further 5% of the volume.
Records that a gap placed in the last second were also taken out of the evidence.

**Fix.** A shortfall of over a quarter of the second decides the window's status, so three standard deviations suffice for it. The shortfall of the delivered records
is tested too.

**Undecidable.** No number shows a cut before the next window. A cut that leaves a dip of under a quarter delivers the same messages as traffic that falls by chance, whose
true coverage is 1.0. `statusIsRightWhenChanceHidesACutInTheLastSecond` has such a dip at a true 0.928, and is expected to fail. In seed 30,006, four switches
are cut off at different times of the last two seconds, and two windows are complete at a true 0.92 to 0.93.

**Test.** `TrueCoverageTest.statusIsRightWhenHalfOfTheAgentsAreCutOffInTheLastSecond`, and seed 10,529 with bursty ports. All of the 300 seeds now pass.

**Cost.** Traffic that fluctuates by over a quarter from second to second makes more windows incomplete. Of 2,000 fresh random scenarios, one had a wrong status: in
seed 40,606, a real cut and a chance dip together gave 0.946 at a true 0.973. On two captures of real TCP and seven simulated datasets, 34 of 744 windows were incomplete, both before
and after this fix and those of relay-7, netflow-burst-restart and known-20.
