# Which links can raise an alarm

## Problem

With all routes withdrawn, 90% of the records were untraceable while windows stayed `complete` and no rule fired.

## Per link

- The existing list of uncovered links reads baselines, which remember 100 windows and are frozen for unrouted links.
  It would have stayed empty for the first half hour of an outage.
- One window alone is too noisy: the least useful rate, 10 records a minute, is under one record a window.
- A faster second mean would add state to every checkpoint.
- Chosen: the baseline, unless the window's count falls below a tenth of it for the link or for its group (a switch's host
  links, or its uplinks). It costs two passes over the links and no state: 16 of 5,769 profile samples of `doctor` on 55 s
  of `wavecrest` at 1.9M records/s, where 312,180 of 312,192 links could alarm.

`doctor` on seed 1:

| Input | Links that can alarm |
| --- | --- |
| `tiny`, `small`, `medium` | 100% |
| `tiny`, all routes withdrawn | 72.7% |
| `tiny`, 30 of 96 host addresses wrong | 72.7% |
| `tiny`, all seeds wrong | 81.8% |
| `tiny`, all host addresses wrong, or no hosts | 0 |

72.7% without routes looked wrong, but host links need no routes: a loss fault on one was still named in that state.
The critical rule's first threshold, one half, would so have missed the loss of the whole core. It is now 80%, together
with a status other than `ok`, so that idle links alone do not page.

## Overstatement

Stopped records became a routine cause as the baseline decayed. Freezing the baseline would have changed verdicts, so the checkpoint has
a bit for each stopped direction. At first any direction could set it, and a healthy `tiny` run then failed `doctor` on one core link.
A core link now sets it only together with its group, since a route change can empty a single one.

## Left

- A host that suddenly goes idle for good stays in `stopped_records` until it leaves the inventory.
- `link_sets` looks only at the lower switch's hash, and at the interfaces reported in one window.
