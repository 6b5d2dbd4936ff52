# Confirmed advisories that page

## Problem

Most faults of host links, and mild faults between switches, get a confirmed advisory in place of an alarm. The targets are that 90% of the clear faults get one of the two, at a
median of 30 s, and that under 50 confirmed advisories a week are false. About 1,000 were false, mostly for microbursts and bulk copies, and `host_or_link` was never confirmed.

## Decisions

- **A test has a fourth result, *common*.** It means that an event which is far more frequent than a fault has the same records. Such events end by themselves, so
  duration is the only evidence left, and the advisory is confirmed after 10 minutes. The result depends on the size of the impairment and not on a kind of event.
- **`host_or_link` and `link_set` pass through the same tests.** A silent host is never confirmed, because 2,100 crashes a week have the records of a complete blackhole of its link.
- **A baseline learns a host's slowdown only after 690 s.** It learned it earlier, which ended the advisory before its confirmation.
- **A confirmation needs two wins in a row**, except on one link between switches. One of an event's many fits passed by chance.
- **A link that blocks a hash of its flows is lasting after 10 s.** A restart or a missing route lets no flow pass, so the wait of 30 s excluded nothing there. The blackhole of the `tiny` scenario now gets its alarm after 15 to 25 s, in 12 of 12 seeds.
- **Blindness ignores flows that cannot show the impairment.** Paced flows and datagrams without an answer looked like a spared service.
- **After a wider event, the sample keeps only its last 15 s.** The flows of a switch's reboot distorted the fit of a later fault on one of its ports.
- **Contrast needs a healthy link between the same tiers.** Two false alarms came in `held-out-2:7300001261`, where a longer path delayed all links between two regions. Their peers gave no evidence, and the links to other tiers passed the test.
- **Promotion is an analysis setting, by signature.** It changes verdicts, so it must be in the log. A promoted fault gets its alarm in the window in which it would be confirmed, so the operator's
  record of confirmed advisories predicts the alarms.

## Calibration

The runs with faults had 135 clear ones in 32 runs. The others had 2,752 events, from seeds below 1,000,000.

| Version | Clear faults with an alarm or a confirmed advisory | p50 in s | False confirmations a week |
| --- | --- | --- | --- |
| Before | 90% | 22 | Several hundred to 1,300 |
| With the result *common* | 84% | 25 | About 100 |
| Also confirming blocking after 15 s | 84% | 21 | Adds devices that restart, so the limit is 20 s |

Alarms between switches stayed at 67 of 96, and their median fell from 35 to 25 s. [Accuracy](../../docs/accuracy.md#alarms) has the figures on unused seeds.

| Rejected | Result |
| --- | --- |
| Two wins in a row on all links | An advisory was raised unconfirmed and again confirmed for most faults between switches, without fewer false ones |
| A wait of 7 minutes for *common* | Shapers alone gave about 120 a week |
| Confirming a reduced rate on a host's link at once | It has the records of a shaper or of a bulk copy |

## Left

- **The two targets exclude each other without port counters.** The faults that do not page within two minutes are complete blackholes of a host's link, reduced rates on it, and mild one-way impairments. Each has the records
  of an event that happens hundreds or thousands of times a week. The choice fell on fewer pages, because these faults still get an advisory at once, and all but the blackholes are confirmed later.
- The remaining false confirmations are real and heavy impairments whose cause is in a host or a configuration: failed neighbor resolution, starved traffic classes, pause frames, a wrong MTU, offload bugs and hung transmit queues.
- Confirming `link_set` added false confirmations for a longer path between regions: 9 in 9 such events, which are 3 a week. Failed neighbor resolution confirms several host links of one rack separately.
- An alarm ends the fits of its link, but a confirmed advisory does not. Such a link is fitted in every window, within the work budget.
  With 5% loss on 40 of 480 host links for 200 s, `analyze --threads 1` took 80.5, 79.7 and 80.8 CPU seconds on a loaded machine. With the host signatures promoted, which gave 36 alarms, it took 35.3, 34.9 and 34.2.
  That is about 35 ms for each confirmed link and window.
- With `--no-causes`, two events that follow each other on one link can pass for one lasting fault. That gave 2 false alarms among 240 densely packed events.
