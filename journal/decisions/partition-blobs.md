# A blob for each reducer, and the checkpoint manifest

## Problem

The localizer stored the state of all partitions as one blob, and once more as a segment for `verify`. At a million hosts on 24 analyzers in three sites (367c65ff), a window spent 989 ms on
encoding 111 MB and 1.3 s on dispersing it. For skipped windows the segment took 4 to 18 s. With reducers, the state would also have had to travel to the localizer first.
[The manual](../../docs/internals/storage.md#checkpoints) describes the result.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| The unit of storage | One blob for each reducer, addressed by pod. A new reducer fetches the few blobs with its pods | One for each partition is 111 dispersals and 111 synced files on every node at a million hosts, instead of 24 |
| Where the manifest is | In the commit entry, and the last three in the replicated state. About 26 bytes a pod | As a blob, garbage collection, repair and backups would have to fetch it before they know what is retained |
| The format of a blob | The existing checkpoint with only some sections, so joining is a union, and a released checkpoint is one with an empty manifest | A format of its own needs a migration |
| Who converts at a new topology, a reset or an upgrade | Every role runs the same deterministic conversion on all blobs | The localizer could convert and send the parts. That is a second way to load state, and one node would send all of it. The price is that every reducer needs the memory for the whole state then |
| A cluster with members of e9d04f72 | The receipts carry the bytes, and the localizer stores one blob | Those members would delete the other blobs after 60 s, so a majority would no longer have them |
| An idle window | Its commit names the previous blobs, and the next window loads them | Storing the input again needs the input in memory on every reducer |
| The window's manifest lists the reducers' segments | A reducer's first receipt has only those segments, so the manifest and the verdict are stored while its blob still is | With one receipt, a late blob delays the verdict's round trip too |

### The second copy stays

The review proposed that `verify` read retained blobs. That cannot keep its reach:

- `verify` reaches as far as the messages, which each node expires by its own size and age limits, up to 720 windows. Blobs are retained by the replicated state, which does not know those limits.
  Retaining 720 checkpoints is 14 GB on each of three nodes for the plain fabric.
- Keeping old fragments as long as the local segments needs their own accounting against `retention_mib`, and their own repair after a lost disk. That is the segment layer again.
- Storing only every Kth input makes `verify` replay up to K windows, and shortens its reach by as many.

The copy is 19 MB beside 324 MB of messages on the plain fabric, and 124 MB beside 1.6 GB at a million hosts, so 6% to 8% more segments. Each reducer now stores its own share, when the window before has committed.

## Measurements

On the 24 analyzers, at a million hosts and 20M records/s, in medians of one run each:

| ms | One blob (367c65ff) | Reducers' blobs (f6f970d0) | Least possible |
| --- | --- | --- | --- |
| Encoding, after inference | 989 | 43 | |
| Storage | 1,300, and 4,207 with the skipped windows | 144, always waiting for the localizer's blob of about 7 MB | 80, one round trip to the farthest site |
| Commit | 109 | 90 | 60, one round trip to the nearest site |

On the plain fabric, the three stages took 13, 94 and 79 ms with a blob and verdict of 1.3 MB, and 47, 148 and 80 ms with 5.6 MB in the surge with five faults. So the storage is near one round trip,
and the rest grows with the localizer's own blob.

`CheckpointStorageBenchmark` stores a recorded checkpoint on 24 nodes in one process, with real sockets and files, on four cores of a shared machine. The figures are CPU ms for a window, summed over all nodes.
Those of the event loops include about 45 ms of heartbeats.

| | Plain, 34 MB, 16 reducers | A million hosts, 245 MB, 24 reducers |
| --- | --- | --- |
| Compressed | 19 MB | 124 MB |
| Joining the sections, hashing | 3, 3 | 20, 20 |
| Compression | 67 to 80 | 396 to 587 |
| Erasure coding | 34 | 183 to 221 |
| Sending and receiving, on the event loops | 183 to 242 | 573 to 719 |
| Writing and syncing | 143 to 159 | 404 to 582, once 1,249 |

That is 75 ms on each node at a million hosts, or 0.4% of the cluster's cores, and none of it is on the critical path. Each change by itself:

| Change | Result |
| --- | --- |
| Pieces are cut and joined with one copy, and fragments are cut on the compute pool | In three alternating runs, the event loops fell from 608, 719 and 573 ms to 444, 464 and 520. The compute pools rose by 45 ms |
| The localizer compresses its blob on all of its threads | 245 MB take 216 ms instead of 561 on four threads, and 2.9 MB take 6.1 instead of 7.7. The output grows by 0.3%. Not measured on the cluster |
| Fragments are fetched from the own zone first, and a node that has its fragment does not store the whole | With eight analyzers a site, a load needs no answer from another site. At a new topology, no node writes 124 MB. Tested in the simulation only |
| A new localizer is preferably in the zone of the leader | The proposal and its result stay in the site, which saves one round trip by calculation. The commits of both runs above already had only one. The localizer keeps its role when the leader changes |
| Zstandard levels -3, -1 and 3 instead of 1 | 323, 436 and 1,141 ms instead of 561, for 144, 139 and 113 MB instead of 125. Rejected: each byte crosses the sites' links three times |

## What did not work

- **Fewer data fragments while a site is down**, instead of whole copies. With 16 of 24 analyzers, four data fragments save disk writes, but send twice the blob to the other site, where the tree sends it once. Only calculated.
- **Renewing a reducer's lease by its remaining time.** A change of the members ends all leases without changing their time, so a commit would have been refused for 30 s. The reducer now asks the log.
- **Sending only a fragment to a node that collects fragments.** After a failed dispersal, a majority may have one whole copy and too few fragments, and the holder of that copy has a fragment too. The checkpoint was then unreadable.
  The answer now states that the whole blob exists, and its holder is asked again after all other peers.
- **Copying the input at the start of an attempt** left segments of an uncommitted window after every attempt. The copies now wait for the attempt's first commit, or for the window's step.

## What stands in the way

- The commit takes two round trips between sites: the localizer's blob, and the log entry. One would do if followers acknowledged the entry only once they had the blob, but that needs whole copies instead of fragments, and a change inside the consensus.
- Every node syncs one file for each reducer and window. On 1,000 analyzers with 16 reducers, that is an estimated 8 CPU-seconds a window more than before, in all. It was not measured.
- A skipped window stores a whole checkpoint and its copy, although it has no messages.
- Half of the compressed bytes are the baselines of links, which change in every window.
