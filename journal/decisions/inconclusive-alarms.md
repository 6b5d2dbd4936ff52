# Alarms without present evidence

**Problem.** A repaired link kept its alarm for as long as congestion or a pausing host slowed its flows, and the end of a mute raised it again from old evidence
([before](../bugs/w63-alarm-review.md)). Congestion of ten minutes ended a slow host's advisory as `relocalized`, which claimed a cause that nobody had seen.

**Raising again.** Each window lists the alarms whose fault it shows, and a mute ends only in such a window.

| Option | Why not |
| --- | --- |
| Mutes as an input of the detector | An operator's action would change digests, and `analyze` would need it too |
| The detector repeats its raise in each window, and the feed filters | Each repeat needs an explanation and drain advice, for up to 1,000 alarms |
| List the unconfirmed alarms, which is usually shorter | A window that is not analyzed has empty lists, and would confirm everything |

**Ending.** A review now has three results: present, hidden and repaired. Four reviews in a row without `present` end the alarm as `inconclusive`.

The first attempt called a fault hidden whenever congestion beat it in a fresh attribution. It was wrong both ways in the unit scenarios. It ended the alarm of a link that
still left 7% of its flows unanswered, because the queue's delay took the fit. And it kept the repaired link's alarm, because congestion was not among the possible causes there.
The review therefore starts from the alarm's own harm: the flows must refute it at its size, and the rest must lie in a surging direction, fit congestion, or fall into outages of the host.

A pausing host was never reviewed, because a recovering alarm lost its sample between the pauses. An alarm whose slow flows have returned once now keeps it.

**What stays.** If a queue slows the flows as much as the named fault did, they still fit it, and the alarm stays open until the congestion ends.
