# Granting and verifying drains

Two programs could each drain a link that was safe to drain alone, and nothing checked that a drain helped.
Only the localizer knows the loads and the slow flows of an arbitrary link.

| Option | Built | Assessment |
| --- | --- | --- |
| The node that takes the request decides from the verdict | No | A verdict has loads only for links with evidence |
| Every verdict has counts of all links | No | An estimated 1 MB a window at 310,000 links |
| Drains are an input of the step, like maintenance | No | Each request fences the attempt or waits two windows, and digests depend on drains |
| The localizer observes the open drains after its step, and the commit carries the observations | Yes | Grants are serial in the log, and no verdict depends on them |

Link counts omit slow flows that cross an established cause. They are added back, or the drain of a wrong link
would seem to help as soon as the right one is named.

The first run of `bin/frr-fabric check-drains`, with 5% loss:

| Case | Slow before | Slow after | Result |
| --- | --- | --- | --- |
| The faulty uplink is drained | 19.0% of 247 | 0.0% of 4,576 | `recovered` |
| It returns without a repair | | | `still_faulty` after 31 s |
| An uplink is drained for a host link's fault | 6.6% of 121 | 5.8% of 4,739 | `inconclusive`; `not_helped` was expected |

The last case failed because a link without an alarm is granted after one window, whose 8 slow flows were no significant excess.
