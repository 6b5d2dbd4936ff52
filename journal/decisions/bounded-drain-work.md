# Drains cost a bounded time, and requests none of a window's

At e9d04f72, one drained aggregation switch made a conclusion take 7 to 11 s, and a drained plane stopped publication.
In an incident of 16 lossy spines and 500 faults, drain advice took 35 s a window.

All figures are CPU time on a shared, loaded machine, for the full fabric of 312,192 links. Those of the incident are
means over five windows of one offline run at 600,000 records/s. The release ran the same scenario with another seed.

## The links that carry traffic

`TransitSearch` searched backward from each link that is routed one way, and kept nothing. `UsedLinks` propagates ranges of
destination classes forward from the racks, once for all views with the same tables. Bit sets would cost a word for every 64
classes on each of 100,000 uplinks, which is too much with a class for each host, so they were not built.

| `isDrained` for all links, three runs | e9d04f72 | Forward pass |
| --- | --- | --- |
| One switch drained | 2,455, 3,066 and 2,878 ms | 105, 71 and 73 ms |
| 65 switches | Stopped after 8 s, at 400 of 8,320 drained links | 66, 42 and 41 ms |

The release paid this twice in every window. The pass is paid when a table changes. The limit is about 10 ms, for 225,000
directed links at 50 ns; the figures include 112,000 queries and the compiler's warm-up.

With all changes, a live analyzer at 200,000 records/s had a longest delay of 1.8 s with one switch drained and 1.3 s with 65,
and skipped no window (one run each).

## Advice

| Step | Incident, ms a window | Result |
| --- | --- | --- |
| e9d04f72 | 35,096 | |
| No advice for `watched` links, one shared projection with local variants, shared paths, a budget of 50 million operations, and no descent where no far end can get 5% | 1,231 | **The budget ran out before the first link**, so all 40 were deferred |
| The racks of a pod are summed if none has 5% of its traffic. Operations charge for the division at a switch | 406 | Still all deferred |
| Each rack with under 5% is summed | 261 | 24 million operations, none deferred |

The parts of the second row were built together, and not measured alone. In healthy windows, where nearly all listed links are
`watched`, advice fell from 531 to 28 ms.

Two guesses were wrong. The 500 alarms were not the cost: in one region they take 25 million operations, including the projection
(`LargeIncidentTest`). The cost was 62 advisories for aggregation switches, which make 8,000 rack uplinks unavailable. And with
sampled loads, many pods have some rack above 5% in a window, so a rule for whole pods summed too few.

Advice for single links could have left the step altogether. It stays because an alarm's event carries it, and `verify` recomputes it.

## Loads in the link partitions

| Option | Built | Assessment |
| --- | --- | --- |
| Send the loads of all links | No | About 1 MB here, but over 20 MB for a million hosts (estimates) |
| Fetch a missing rack, and repeat the window | No | Reads depend on earlier reads, so an incident would repeat its inference several times. A request cannot fetch after the commit |
| Send the pods of the listed links | No | Alarms are known only after inference, and candidates are in nearly every pod |
| Send the racks of candidates, the core and each pod's fullest racks, with a mean and a maximum for the rest | Yes | No read can miss. The maximum keeps the check of distant full links on the safe side |

The localizer's pass took 93 ms in every window. The partitions now take 55 ms in all, and the localizer 4 ms for the request.
It decodes the replies, in 15 to 25 ms, only if a link needs advice. It no longer fetches the rows of all links.

## Requests

Requests were decided between the step and its commit. They now follow the commit, in a log entry of their own. Attaching them to
the next window's commit would add 5 s. Attaching them if they are ready in time would starve them on a slow node. The gain in
publication delay was not measured.

## What stands in the way

- An incident's 261 ms are serial. Of the 376 ms in the projection before the last step, 136 went into selecting each link's
  replacements from the route tables.
- With advice, the localizer still passes over the routes of all links between switches, and over their loads or bounds.
- A whole plane in maintenance in all three regions, while it still carries traffic, was not run. It may exceed the budget.
