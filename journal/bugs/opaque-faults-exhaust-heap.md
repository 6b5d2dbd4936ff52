# Overlapping faults behind opaque hashes exhausted a small heap

Found by an independent model, on 195 links with a heap of 256 MiB. Its scenario was not kept. It repeats with that of `SmallHeapTest` at 600 records for each host and second,
with the faults from 45 s in a run of 80 s: the node runs out of memory.

**Cause.** Behind opaque hashes nearly every link is a candidate, and dozens are suspects. Two things grew with their numbers:

| In the heap at the failure | Size | Fix |
| --- | --- | --- |
| The columns of every harm that was tried, for every suspect, until the end of the step | 79 MB | They are released after each attribution, so only the running fits have them |
| An object of 72 bytes for each slow flow and each candidate that it may cross | 92 MB | Flows beyond the candidate's hash limit take two list elements, and the others 56 bytes |

**Result.** The node publishes all 16 windows with 256 MiB, and `analyze` has at most 167 MiB after a full collection. On two other datasets, all results and digests are unchanged.
So are the alarms of six paired runs of `all-opaque`, `some-opaque` and `opaque-every-hop`.

**Not changed.** The second item still grows with the candidates and their possible paths, up to the 16 MiB of encoded flows in an evidence summary. A larger opaque fabric
therefore needs a larger heap. A lower limit on the fetched flows would change verdicts at sizes that were not evaluated.

**Cost.** Speed was not measured.

**Test.** `SmallHeapTest` passes with 120 MiB. On its dataset `analyze` failed with 144 MiB before, and now finishes with 96 MiB.
