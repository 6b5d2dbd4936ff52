# A missed route update put an alarm on a healthy link (detector D3; partly fixed)

**Found** with `regressions/missed-update.yaml`: a fault and a congested link, each beside a switch that reports no interfaces and whose update the feed has missed.

**Cause.** Flows that the switch sent over another uplink met the fault off their traced paths. [The earlier rule](mistraced-uplinks.md) needed a like depth, a lower rate and one direction, in every window.

**Fix.** The later switches still hash as stated. `Detours` retraces a link's slow flows with one unconfirmed switch opaque, and tests whether far more of them reach another fault than flows with other ports do.
The link is then published in a set. An alarm needs three windows without such a set, unless the set has no alarmed link and the window has evidence of its own.

| 120 seeds from 9,750,000, on which it was developed; 112 faults | Before | After |
| --- | --- | --- |
| False alarms | 22 | 14 |
| Alarms | 79 | 79 |
| Advisories | 14 | 14 |

On 40 seeds of `fault-behind-wrong-seed.yaml`, false alarms went from 6 to 5, the 94 alarms stayed, and one of 21 advisories was lost.

**Failed.** Control flows with random destinations, or that avoid the switch, made three true faults look like copies of their own copies.

**Open.** An update that rotates the next hops gives exactly the records of an upward fault on a sibling, like `permuted-uplinks` and `cluster 36`. The expected failure is seed 9750038151.

**Cost.** An alarm can wait three windows, and one advisory was lost in the runs above. Speed was not measured.

**Tests.** Three seeds of that scenario in `regressions/runs.txt`.
