# A repeated route POST brought back a replaced route

**Symptom.** Two unnumbered requests changed one route with the same time and watermark. A repeat of the first then replaced the second.
It has the same bytes as a true change back, so we had concluded that no side was safe. The routing history had since gained unknown entries, which are safe for both readings.

| Option | Result |
| --- | --- |
| Make every third change with one time and watermark unknown | Rejected: A, B, C is no repeat, and would lose its route. It also misses repeated snapshots and unknown marks |
| Drop a request that equals an earlier one | Rejected: wrong for a true change back |
| Keep digests in the replicated state | Rejected: a node of the previous release would take snapshots without them during an upgrade |
| Keep digests in the routing history, apply a possible repeat to a copy of the table, and make the difference unknown | Chosen. The digest trails the batch, where earlier releases ignore it |

A plain retry changes nothing, and so costs nothing. The history keeps the latest 100,000 digests.

**Test.** `RepeatedRequestsTest` repeats random requests with routes, snapshots and unknown marks, and compares every known route with a history without repeats.

## discarded-requests

A repeat has the times of its original. Each digest now has the time of its latest update, and a request that is no later than a discarded one counts as a possible repeat.
Putting the time into the digest left 20 bits of hash, which tables that are all dated 0 would exhaust. The digest's lowest bit tells whether the rule applies, so mixed clusters agree.
