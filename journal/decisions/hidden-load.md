# Load that unusual exporters hide

## Problem

Elephants raised false alarms on core links when their records came late or not at all. Calibration seeds, 24 racks, the least
number of sampled elephants:

| Case | Before | Now |
| --- | --- | --- |
| 17% of the switches have a timeout of 60 s | 2 false alarms in 72 events | 0 in those two runs |
| All sequence numbers are constant, and 30% of the datagrams are lost | 6 in 80 events | 0 in 100 |

## Waiting

Only the switches below a link can fill its upward direction; any switch can fill the downward one. Each direction now has the
latency of its slowest possible exporter, and a constant number counts as six slices. Four slices were too few once in 100 events.
To keep one switch from delaying every alarm, only a harm like a standing queue waits. Of 18 downward losses of 1 to 10%:

| What waits | Delayed from about 15 s to over 45 s |
| --- | --- |
| A rival fit with a delay and a timeout rate up to 0.1 | Not run; 3 of 3 in other runs. A shallow queue at 400 Gbit/s still gave false alarms |
| A rival fit with the prior of unsampled load | 9, and the same false alarms |
| A prior of zero above a rate of 0.05 | 8, and an infinite evidence where the search started outside |
| A rival fit with a rate up to 0.02 | 11 |
| Chosen: a fault whose own fit has a rate up to 0.02 | 4 |

The wrong guess was that a limit on the rival's timeouts would exclude loss: the limited rival fitted about as well.
Downward latency and reduced rates wait too. They are named within the long timeout, so a shorter fault of those kinds is missed.

The cost shows in `evaluate one-vendor mixed-vendors --first-seed 1000000 --seeds 30 --no-oracle` at fa0e04e, where 5% of the mixed
switches have a constant number: 16 of 150 faults were named about a minute later than with one vendor. Alarms named 130 and 126 within
120 s, with no false alarm and a coverage error of at most 1.0 points. Three of the four further misses remain without constant numbers.

Two changes removed most of that. The downward direction takes the second slowest rack, since one rack would fill its own uplink
first. Away from its own uplinks, a constant number counts as many slices as the fabric's loss rate needs for a chance of 2% that all
are lost: one up to 2% loss, four at 30%. On 30 calibration pairs, faults delayed by over 20 s fell from 15 to 4 of 150, and those named
rose from 117 to 118, as with one vendor. 200 elephant events with mixed variants and 2% loss raised no alarm.

## Coverage from the volume

A threshold of 3 deviations took one rack's ordinary burst for loss (2.2 points of error in `mixed-vendors`); with 5, the worst error
of ten runs is 0.2 points. Then 20% loss with half of the numbers constant went unnoticed, a mean error of 9 points. Accepting any
total shortfall while the other exporters lose datagrams brought that to 4 points (three runs), which misses the aim of 2.

That rule was then replaced: such an exporter is assumed to lose datagrams at the others' rate. With 12 exporters, half of them constant,
the mean signed error fell from 2.5 to 0.7 points for 20% loss that begins during the run, and from 3.2 to -0.1 for a permanent 10%. Single
windows still err by up to 8 points, since 60 datagrams are a small sample. If only the constant half loses 20%, the error stays at 6.5 points.
A cumulative test over windows was not built: the end of a burst would make windows incomplete.

In one of 50 calibration runs of `mixed-vendors`, a fall of the volume of two such exporters passed the 5 deviations for one window, and made it
incomplete. The shortfall of fewer than five exporters now counts from its second window.

If all numbers are constant and all exporters lose alike, coverage stays near 1. Counting a fall of the whole fabric's volume as loss
was not built, since the end of every surge would then stop alarms for minutes.

## NetFlow v9 behind a proxy

From the third message with one number, a port without templates uses those of the stream. A port keeps templates of its own,
so two processes stay apart, and a redefinition reaches a reused port only with its own next refresh.
