# Failing switches

## Problem

A `switch` advisory needed most links of a switch to be slow, and was never confirmed. A line card got an alarm on each port, or nothing,
because each port failed the contrast of the others. A switch that dropped by destination got an alarm on a healthy cable. The evaluation
did not score any of them. Of 36 simulated failures, none got a confirmed advisory and 7 got alarms.

## Decisions

[Alarm policy](../../docs/internals/alarm-policy.md#failing-switches) has the rules.

- **A switch is confirmed by the four tests of a link**, applied to one affected port. Only the contrast differs: it asks for a control at the port's
  other end, and for evidence that one or two cables cannot explain the other ports.
- **Three ports with one onset and one kind of impairment are a switch. Two are two cables.** Ports with an alarm do not count, so cables that fail
  one after another keep their alarms.
- **A cable cannot see the rest of a path.** If the flows that a link blocks depend on their other links, a switch drops them. The counts of those
  links accumulate over the episode in `BlockedPaths`, which the checkpoint keeps. They come from the sample, so workers send nothing new.
- **Packet deficits can name a switch above the racks.** In the lab, two of four lossy switches showed in the deficits first, and these were split over single links.
- **The advisory collects its ports, and is raised again only when they double.** Ports take turns in showing the impairment, and each new advisory pages.
- **A port's own advisory precedes that of its switch.** Otherwise a fault that began after a reboot kept the switch's advisory open for five minutes, and then got a second advisory.

## What failed

| Attempt | Result |
| --- | --- |
| Testing the dependence on the path in each window, without state | False alarms in the windows with too few blocked flows |
| Counting each cable of a bundle as a branch of the path, or leaving out the last hop of ACKs | The same. Branches are now neighbor switches |
| Confirming a switch from the vote of its slow links | One or two faulty cables slow the links that share their flows, and confirmed their switch |
| Removing the ports that the switch explains, without marking their time as shared | A false alarm on the last port to recover |
| Marking the time of all explained ports as shared | Two uplinks that failed together lost their alarms |
| Keeping an unconfirmed switch with only two ports | The same |
| Confirming only blocking and loss of over 1% | Missed switches whose loss of 2% to 3% was fitted lower. Mild loss now waits only while a port is congested |
| Treating a link that stalls all flows as blocking | Changed the verdicts on rerouted flows |

## Results

[Accuracy](../../docs/accuracy.md#failing-switches) has the figures on unused seeds. In the calibration, 33 of the same 36 failures became one confirmed advisory
without an alarm. With port counters, 16 of 18 did. Of 53 partial blackholes of cables between switches, 47 got an alarm and none was taken for a switch.

The lab's run with seed 1 and `--export every-hop` had four lossy switches on real TCP. Each got one confirmed advisory within 22 to 29 s, and no link an alarm. That run
was used for calibration.

## Left

- The list of ports is too long for a line card: 61 healthy ports were listed beside 70 faulty ones, because they share their flows.
- A switch that drops by destination still raised an alarm on one of its ports in 3 of 30 runs, when few blocked flows had arrived by then.
- The test of the path compares the blocked flows with all flows of the neighboring links, and should compare them with the healthy flows of the link. [One consequence](../bugs/upward-blackhole-blamed-its-switch.md) is fixed.
- A switch with one uplink offers no other path, so the dependence cannot show.
