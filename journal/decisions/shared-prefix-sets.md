# Routing histories of shared prefix sets

## Problem

A BGP fabric without aggregation has a route for every rack on every switch: 647M for 24,960 racks.
The history had a row for each route. At 84M routes it took 10 GiB, one failed uplink delayed windows
by 31 s, and a snapshot by 53 s. Above 98M routes were refused. An uplink changes one entry on every
rack switch, and each of those tables was copied and compiled again, twice: when the change entered
the lookback, and when it left.

## Options

Only the chosen one was built. The sizes of the others are computed.

| Option | Why not |
| --- | --- |
| Ids for prefixes, and runs of ids | Runs are short only if the first table arrives in address order. Ids need a dictionary that feed, log and snapshots agree on |
| Arithmetic ranges of prefixes | Depends on an address plan without gaps |
| A shared sorted array, and runs of groups for each switch | 1,000 racks that lack an uplink are 2,000 runs on each of 25,000 switches: 400 MB, copied at each change |
| A trie of values for each switch | 50 changed prefixes are 900 nodes on each switch: 540 MB |
| Named groups on the wire | A second kind of state to order, restate and fence. A row with a set says the same |
| **Chosen:** an interned Patricia trie for each next-hop group | |

A row of a batch has a set and means the same as a row for each prefix, so marks, admission, fencing and
takeovers did not change. The history is the latest table and reversible changes. Views were already
runs of destination classes, so the tracer reads the same tables as with aggregated routes.

## Results

`FullTableBenchmark`, 24,984 racks and 666M routes, ten uplink events a minute with 24,984 updates
each, in the fourth minute. Four cores of a machine at load 25 to 35; three alternating runs.

| | A route for each rack | Aggregated, same events |
| --- | --- | --- |
| Live heap of history and view, without changes | 116 to 118 MiB | 77 MiB |
| With 3 minutes of changes | 329 to 339 MiB | 176 MiB |
| Apply a window's updates, median | 242 to 307 ms | 78 to 104 ms |
| Patch the view, median | 209 to 257 ms | 275 to 358 ms |
| Trace a flow | 113, 123, 131 ns | 126, 137, 167 ns |
| Snapshot | 3.0 MB, encoded in 0.8 s beside the windows | 2.5 MB, 0.6 s |
| Decode it, and compile a view | 1.2 to 1.3 s, and 1.0 to 1.4 s | 0.5 s, and 1.0 to 1.2 s |

The tracing times differ by less than the noise of the machine. The limit for one event is about 5 ms,
at one cache miss for each update, and we are a hundred times above it. A profile shows 50 to 70 misses
for each switch: the intern table, the cache of coverages, and the timelines that the flat tables
read again. Columns for all switches of a tier would remove most of them, and were not tried.

Live, one analyzer shared four cores with feed, relay and generators, at 200,000 records/s and 647M
routes. The longest delay was 1.6 to 2.3 s without an event, 1.1 to 1.4 s after a failed uplink, and
2.2 s during four minutes of ten events a minute and a spine reboot.

Killing the only analyzer delayed windows by 10.8 to 13.6 s in five runs, against a target of 5 s. With
8.3M routes it was 7.8 s (one run), so most of it is the start of a JVM without its class cache, and a
cold step. In a profile of a restart after those four minutes, the routes were back after 9.7 s: 2 s
to start, 2.5 s to decode the snapshot, 2.3 s to replay the log, and 2.5 s to compile. That was before
the last three rows below. A restarted feed delayed one window by 4.3 to 7.0 s. In one run, 1.2 s of
that waited for the feed, 1.9 s applied and masked its resets, and 1.6 s counted flows on unknown routes.

## Each step's gain

| Change | Before | After |
| --- | --- | --- |
| Revert changes in the subtrees of their own range, which are the same on all switches, and keep a timeline's latest group in a field (one run each, serial) | view 757 ms | 347 ms |
| Patch on all cores | 347 ms | 209 to 257 ms |
| Compile a first view as the latest table and a patch (parallel; the first figure also predates the first row) | 2.7 s | 1.0 to 1.4 s |
| Cache set operations by the size of their sets; 1,000 racks lack an uplink | load 202 s | 4.9 s |
| Compile a switch from a similar one; the same tables | first view 18 s | 1.9 s |

## What went wrong

- One cache of 4,096 results was enough while sets differed in a few prefixes. With 1,000 scattered
  exceptions, the small subtrees of one operation evicted the large ones of the previous, and every
  switch paid in full. Only a benchmark with standing failures showed it.
- Stated times, and not next hops, would have filled the heap: each event leaves an entry with its own
  time on every switch, 12 MB a minute. Old times are now merged. The first rule made a route unknown
  for good if an older line differed, so a feed that restarted from an earlier point blinded every route
  that had flapped. The entry now remembers the conflict, and the repeat of the last line ends it. The
  merged time was also first the cutoff, which turned the backlog of a returning feed into conflicts. It
  is now the latest merged time.
- Batches under 16 KB were decoded on the event loop. With sets, 65 KB are the whole fabric.
- Leaves were at first not interned. The estimate of the heap could then not count them by value, and
  the test that fills a heap ran out of memory.
- Verdict digests cover a hash of all rows, which cannot be kept at this size. Tables of up to 256
  prefixes keep it, so the digests of aggregated datasets are unchanged.

## Checks against the previous release

One program ran on e9d04f72 and on this code: 600 seeds of late lines, repeats, marks, restores,
rewinds and snapshots, with a row for each prefix and with sets. Runs, timelines, routed links and the
digests of small tables were equal, also after each side continued from the other's snapshot. `analyze`
gave equal digests before and after on `medium` and `redundant`, with 30 changes a minute for 300 s.

## What it costs, and what stands in the way

- Tables with nothing in common take 58 to 129 bytes a route, against 92 to 114 in the same test before.
  Applying them takes 5 to 11 µs a route instead of 1 µs, since every node is new and is interned. That
  was 100 switches with random groups for 25,000 prefixes.
- Aggregated tables gain nothing: 775,000 updates took 11.9 s against 12.6 s. With 5.3M routes they
  took 12.6 s against 32.1 s (one run each).
- The links that carry traffic are found again after each change, in time proportional to switches
  times runs: 0.1 s, or 1.1 s with 1,000 racks that lack an uplink. Only drains ask for them.
- A snapshot is one blob. At 3 MB it needs no parts.
