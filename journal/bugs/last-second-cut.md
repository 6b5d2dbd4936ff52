# last-second-cut: loss that began in a window's last second left it complete

**Found by** a model that ran further seeds of `TrueCoverageTest`.

**Symptom.** Half of 16 switches were cut off 0.6 to 1 s before a window's end. In 7 of 300 seeds the window had a coverage of 1.0 at a true 0.90 to 0.93. When all
began to lose 90% in the last 0.4 s, it had 0.98 at a true 0.93.

**Cause.** The peers' total shortfall had to exceed five standard deviations. Four seconds estimate that deviation poorly, and it included a further 5% of the volume.
Records that a gap placed in the last second were also taken out of the evidence.

**Fix.** A shortfall of over a quarter of the second decides the window's status, so three standard deviations suffice for it. The shortfall of the delivered records
is tested too.

**Second fix.** A switch with a short timer sends one datagram at each tick, whatever its traffic is. If that number has been steady, two or more missing datagrams
count, even where the noise of their sizes hides the dip. A switch that is silent throughout the last second now also counts as evidence for its peers. With timers of 1 s and half
of the switches cut off, none of 40 seeds has a wrong window, instead of 8. `statusIsRightWhenChanceHidesACutInTheLastSecond` passes.

sFlow's capture times have milliseconds, so `TrailingSilence` counts an agent's silence at the window's end if it is clearly longer than its others. With traffic that varies by 30%,
3 of 80 cut windows are complete instead of 29, and no further window without loss is incomplete.

**Undecidable.** No number shows a cut before the next window, and NetFlow and IPFIX state whole seconds. These switches, which fill their datagrams, deliver the same bytes up to the window's end:

| Traffic in the last second | Export | True coverage |
| --- | --- | --- |
| Twice the usual | Cut in the middle of that second | 0.83 |
| The usual | Whole | 1.0 |

Waveline takes a last second that is under a quarter short for whole, since the other choice would leave no window complete. The next window shows the gap or the silence.
The ticks of timers of 1 s could be summed over the peers, which would show some further cuts. That was not built, because a rise of the traffic also removes the ticks of an exporter that restarts its timer with each datagram.

**Test.** `TrueCoverageTest.statusIsRightWhenHalfOfTheAgentsAreCutOffInTheLastSecond`, and seed 10,529 with bursty ports. All of the 300 seeds now pass.
`BurstCoverageTest.statusIsRightWhenARiseHidesACutOfSlowTimers` is an expected failure.

**Cost.** Traffic that fluctuates by over a quarter from second to second makes more windows incomplete. Of 2,000 fresh random scenarios, one had a wrong status: in
seed 40,606, a real cut and a chance dip together gave 0.946 at a true 0.973. On two captures of real TCP and seven simulated datasets, 34 of 744 windows were incomplete, both before
and after this fix and those of relay-7, netflow-burst-restart and known-20.
