# A route feed for 647M routes

**Problem.** A BGP fabric has a route for each rack on every switch: 647M lines, or 60 GB. The feed read under 1M lines a second on one thread, and held 3.6 GiB for 84M
routes. A takeover was one batch, which crashed above 32M rows. The connector had a hash map entry for each route, and sent a changed group once for each of its prefixes.

All figures are from 4 cores of a machine that was otherwise busy.

## Reading

| Option | Result |
| --- | --- |
| One JSON parser | 0.8 to 0.9M lines/s |
| A second, hand-written grammar for common lines | Not built: two parsers that must agree |
| Parse the first line of each kind in a chunk, and compare the others with its bytes | Chosen. It knows no field but `prefix` |
| Build each table's set from its prefixes | Not tried. At about 150 ns a prefix it would take 100 s on one thread |
| Number the prefixes, and derive a set from the most similar of 32 recent bit sets | Chosen. Set operations were under a tenth of the samples |

| Input, in the page cache | Lines/s in three passes of one process | What limits it |
| --- | --- | --- |
| Tables in one order | 17M, 24M, 32M | Comparing bytes that another core has read |
| Each table in another order | 4.2M, 6.0M, 8.6M | Cache misses in the map from a prefix's text to its id |
| A field that differs in every line | 1.9M, 2.5M, 2.8M | The JSON parser, on all cores |

Through a pipe, 3.8 GB took 4.15 s, and 4.29 s into `cat`. The full tables of a Python generator took 98 s and 114 s until they were committed, and 82 s into `dd`.

**What stands in the way.** `dd` reads the page cache at 23 GB/s, seven times as fast as 4 cores scan it. The reader is within twice the time of a pipe, but
not of memory. With `prefix_set` lines the same tables load in 8.5 s. Plain lines with a time of their own for each prefix remain one row each.

## Parts

| Option | Result |
| --- | --- |
| Cut the rows anywhere | Rejected. After a crash between two parts, a successor without resets would confirm half a table, or one without its recent changes |
| Cut between devices, and keep the watermark back until the last part | Chosen. With the real watermark on every part, 10 of the 14 cases of `LargeTablePropertyTest` fail |

- **Our first takeover at full size delayed windows by 28 s, and by 74 s in a second run.** Each later device repeated the marks of its regions, and the analyzer searched all switches for each such mark. It now
  looks the switch up, and marks that the device's snapshot ends are left out. The delay fell to 2.4 s. A replay without the decoder had shown nothing of this.
- A watermark stands still between parts, which another feed would take for a lag. A feed therefore allows for as many parts as its own takeover had.
- The protocol tells a sender no version. It sends sets, and expands them after the refusal of e9d04f72. That release committed the 214,614 routes of a simulated fabric this way.

## The connector

One connector read FPM from 19,000 simulated switches, which is the machine's limit of file descriptors. Each had 24,959 routes in one group.

| Figure | Value |
| --- | --- |
| All 474M routes known after | 250 s, with 184 s of CPU |
| Heap after a full collection; resident with `-Xmx768m` | 200 MiB, of which about 95 do not depend on the routes; 864 MiB |
| One entry changes on every switch | 1.9 s of CPU in 12 s |
| The group changes on every switch | 2.1 s of CPU in 12 s, for 474M routes |

One thread still reads all switches. gNMI shares these tables, but was not measured with them.

## The simulator

The planner keeps its aggregated entries, and `RouteReporter` turns each into the set of the racks that it decides. `small` with seed 5 gave the same capture, alarms and advisories with and without
`prefix_per_rack`. The feed of `wavecrest-bgp` has 858,000 rows for 655M routes and changes, in 270 MiB. Drains of one millisecond are now planned together, and the racks of a pod share their result.
