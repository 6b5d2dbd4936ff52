# Only a statement advances a drain

`DrainObserver.observeService` took a cable without records for drained. Further conditions then tried to tell that from a
blackhole, a standby and a host that refuses connections, with two flags of history. Three known issues remained, and each
fix had caused another error. The inputs are equal in all these cases, so no condition can work.

## The design

An observation is `UNKNOWN` unless a source states something, so the loss of a source can only hold a drain back.

| Option | Built | Assessment |
| --- | --- | --- |
| Routes, port status and the holder only | No | It is the smallest. But a busy cable without counters could no longer be followed by any program that was written for earlier releases |
| Also the siblings' gain of the cable's traffic | Yes | A blackhole or a lost exporter gives the siblings nothing. `CableMonitor` uses the same fact under packet sampling. It applies only before the drain, and only if the siblings' records are covered |
| A port that is up means `returned` | No | A cable can be taken out of a bond with its port up, and losing the other end's samples would advance the state. Only a port that was out of service can return |
| Port status for links without siblings | No | Their routes say `in service`, so the loss of the counters would make a drained link `returned` |
| The holder's report is final | No | A command that succeeded without effect would hide a link in service for good. Two minutes of contradiction overrule it |

A final state ends the link's reservation, so it is an advance too. A return used to end as `unverified` after five minutes of
unknown routes. It now needs a window with the link in service, or the holder's report.

Workers now send the samples of every port that is down. That they did not had defeated the earlier attempt to follow a standby.

**What remains an assumption.** If a host's traffic rises by 60% of a cable's load just as that cable becomes a blackhole in
every reported direction, the drain is `drained` early. It stays reserved. A failover looks like a drain too.

## Results

With flow records alone, 6 runs of `DrainObserverTest` that had reached `drained` stay `granted`. Each shuts down a cable that was
a blackhole already. They now send port status. The three expected failures pass with port status, and with the holder's
reports. They cannot pass with neither.

`DrainInputsPropertyTest` runs 24 drains on four seeds, with and without exporters, member fields, records and port status. No
state is ahead of the truth or of the run with all inputs.

The gain was first tested in each window alone, which missed drains of quiet cables. It is now tested on the mean of the windows
without records. In 4,000 Poisson trials of two equal cables with four windows of baseline:

| Records of the cable in a window | Drains seen in 30 s, alone and as a mean | Blackholes taken for a drain in 10 minutes |
| --- | --- | --- |
| 10 | 49%, 65% | 0.4%, 0.03% |
| 20 | 88%, 97% | 0.5%, 0.03% |
| 40 | 98%, 99.7% | 0.03%, 0 |

Real traffic is burstier than that, and was not measured.

## Alarms

Alarms do not follow the invariant: outside maintenance, one ends as `drained` when its cable is idle and its harm has stopped. That
releases no reservation, and a fault that harms flows again raises a new alarm, so it stays.

In maintenance no harm counts. Under packet sampling, a blackholed uplink's alarm ended as `drained` 30 to 55 s into the maintenance,
for 3 of 5 alarms in four simulations. A first search with blackholes of one direction or between spines found nothing in 14 runs, and the first guess, a chance
gain of the siblings, was wrong. A trace showed `MaintenanceTies.isIdle`: it relies on stalled flows at the sender, which sampled
packets do not show. It no longer applies to packet sampling, where the port's status or the moved flows decide. None of those three alarms ends now. A fourth
still did, and prompted a second change, which was undone: the routes had really left that link.
