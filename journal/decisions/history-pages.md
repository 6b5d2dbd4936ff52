# History in pages outside the snapshot

## Problem

Every node must serve months of window lines and all alarms, also after starting with an empty disk. The
control log takes a snapshot every 200 commits and sends it to any node that lags, so history inside the
snapshot (121,000 windows a week) would make both grow without bound. Routes have the same problem.

## Options

None of the rejected options was built.

| Option | Verdict |
| --- | --- |
| All history in the snapshot | Unbounded |
| A local file on each node | An empty disk needs a second catch-up protocol |
| Each node writes a full page itself and drops it from the state | The first plan. A snapshot could then name a page that no disk has synced, and a power loss of the whole cluster would lose alarms |
| The leader replicates a page as a blob, then commits its hash | Chosen. Entries leave the state only when a majority holds them, and blob repair is the catch-up |

Routes are compacted in the same way. A routing snapshot is encoded before old updates are discarded, so it
serves the windows committed since the previous snapshot by itself, and `verify` needs no archive of
batches. Each batch records the watermark before it, because watermark-only batches are not stored and an
update that such a watermark covers must be ignored on every node alike.

A change of topology or settings fences the running attempt. Owners analyze several windows ahead of the
commit, so without the fence a window computed with the old topology could commit under the new one.
Delaying the change until after the routing watermark was rejected, since a replay can put that hours ahead.

## Query time

`HistoryBenchmark`: one node with 120,960 windows and 10,080 alarm events, 10 to 11 MB of blobs; median
(worst) of 21 queries. One run each, on a 32-core machine with a load average of 26 and 49, so only the
large differences mean anything.

| Query | First version (c5c4b30) | After 82fb9ca | Change that affects it |
| --- | --- | --- | --- |
| All windows | 1,424 (1,957) ms | 556 (969) ms | Stored JSON is sent without being parsed |
| 1,000 windows | 25 (348) ms | 31 (428) ms | The same; no gain was visible |
| One link's events | 58 (89) ms | 8 (60) ms | Each event points to its link's previous one |
| All alarm events | 73 (116) ms | 165 (269) ms | Pages of 128 events instead of 512 |

The scan for one link grew with the feed, and was longest for a link that never had an alarm, which is what
the console asks for most. The smaller pages favor that query over reading the whole feed; how much of the
last row is the page size and how much the load was not separated.
