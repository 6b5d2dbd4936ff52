# The fixed cost of a window

## Problem

At full size a window cost about 2.5 s on the serial path whatever the record rate, and 4.7 s on 100 one-core machines
([separate-machines.md](separate-machines.md)). Those machines spend about 1 CPU-second on 150 MB at each end of a
connection, so bytes on the path are time.

## Roofline

For 624,000 directed links at 4M records/s, on one core:

| Work | Bound | Why |
| --- | --- | --- |
| Add one dense summary | 7 ms | 5.5M nonzero counters at about 1.2 ns |
| Screen | 10 ms | 3.4M cells of channel and band at about 3 ns |
| Learn, decode and encode the baselines | 3 ms each | 5M half-precision floats in vector loops |
| Compress the checkpoint | 25 ms | 16 MB, half of it incompressible |
| Summaries through a tree of fan-out *k* | about 4 summaries received on the path | A summary grows with the square root of its records (1.6, 3.0, 5.6 and 11.2 MB for 1/64, 1/16, 1/4 and all of a window), so the path receives *k* / (sqrt(*k*) - 1) of the root's size: 4.1, 4.0 and 4.4 for *k* of 3, 4 and 8 |
| Checkpoint to a majority | *k* + 1 checkpoints | One inner node's receiving and sending, if all levels work at once |

So the localizer's passes need about 0.1 s, the fan-out of the summary tree hardly matters, and the rest is bytes and inference.

## Method

The windows of the `wavecrest` scenario (19.4M records each) were analyzed once and their summaries saved; the localizer
alone then replayed them, timed by its thread's CPU clock. The machine was shared, and one run's times vary by a factor
of two, so times are the best of several windows and shares come from a sampling profile. Byte counts are exact.

## Changes

| Change | Its own gain |
| --- | --- |
| Counters in blocks of 64 rows, each column bit-packed behind a mask of its nonzero values, instead of varint rows | Count summary 11.2 to 7.9 MB. A merge of the top level 99 to 59 ms |
| Load variance and the load of long flows only for candidates, in the evidence round. The worker keeps its encoded rows and copies the other columns without unpacking them | 7.9 to 5.3 MB, for 5 KB more evidence. With masks kept instead of recomputed, that merge takes about 30 ms |
| The root adds its children's summaries straight into its table, and a localizer without shards runs no empty worker | One merge and one decoding of the largest summary less |
| The screen computes the slope and cost of its likelihood ratio once for each exposure, since most links share the fabric's rates | With the cheaper decoding, the count round's central part 88 to 50 ms |
| Baselines in columns, learned and encoded by vector loops; a Gaussian bound before each logarithm of the excess test; no nested copies of the checkpoint | Preparation 37 to 26 ms; the passes over links after inference from about 10% to 8% of a window |
| A warm-up window passes only its 128 strongest host candidates on | In windows 2 to 11, evidence 7 to 1.2 MB and the last stage about 520 to 150 ms. The same core links are candidates |
| Thresholds are ranked before the freeze, and only shifted after the sample | 83 to 40 ms after the sample round; nothing in a backlog |
| Host offsets compressed in the first query | 399 to 187 KB, which each level sends once for each child |
| Blobs stream through the tree in pieces ([blobs.md](blobs.md)) | By the model above, 20 checkpoints on the path become 4 at 1,000 nodes |
| The checkpoint is broadcast while the segments are still being synced; its copy for `verify` is stored during the count round; in a backlog the next step starts before the compression | Waits that were in series overlap. Not measured by themselves |

## Overlap in a backlog

An owner admitted window N + 4 when window N committed. Its ingest and copies then shared the core with the count round
of N + 1, after which the owner idled through the localizer's part. Now the next window is admitted when the owner has
answered the count round of the oldest, so it arrives in that idle time.

`bench --speed 0` with 3.4M records a window, two one-core owners and a dedicated localizer, alternating, after the first 30 s:

| Network | Before, records/s | After |
| --- | --- | --- |
| Loopback | 1.36M, 1.33M | 1.36M, 1.34M |
| With a delay loop of 6 multiplications for each byte sent or received, like the tunnel's cost | 0.92M, 0.91M | 1.04M, 0.98M |

In the second case the count round fell from about 3.0 to 1.6 s. Part of the gain is lost again because the localizer
holds copies of its neighbours' segments, which now arrive during its own work. Taking it out of the ring of holders
would make repair move all retained segments of two nodes whenever the localizer changes, so it stays in.

## Result

On 100 one-core machines at 4M records/s (`5131456`, one run, typical windows), beside the run at `da1138c`. Other work made
the owners faster in between, which is part of the count round's gain.

| Stage | Before | After |
| --- | --- | --- |
| Checkpoint and first query | 0.5 s | 0, before the freeze |
| Sample round, with coverage and thresholds | 0.5 s | 0.4 s |
| Count round, with the screen | 1.7 s | 0.8 s |
| Evidence round | 0.3 s | 0.2 s |
| Inference and learning | 0.4 s | 0.7 s |
| Compression and majority | 1.4 s | 0.6 s |
| Freeze to proposal | 4.7 s | 2.7 s |

Inference is now the largest central stage: the watchlist fills again within 30 windows, with 9 MB of flows, and the gate has more
tests. Its profile is flat, with no test above 10%. On three one-core nodes over loopback at 0.2M records/s, where bytes are
nearly free, publication took p50 1.14 s against 1.38 and 1.51 s at `6af825f`, and the cold start's 8.4 s did not change.

## Wrong guesses and failures

- **The passes over all links were not most of the localizer's time.** Inference was 55% of it. On a healthy fabric
  1,900 chronically slow hosts became causes in the first scored window, before their offsets were learned, and their
  scores took over a minute to decay, with 100,000 flows fetched in every window. That is when the code is cold too.
- **Admitting only 64 host hits in each warm-up window** was the first cure. The slow hosts that were left out had no
  cause, so 330 of their racks' uplinks became causes instead, and 90 still were ten windows later. Hosts must be explained
  in the window in which they are hits; they need not be remembered.
- **A separate, small budget of flows for weak candidates**, those outside the 48 strongest host links and 48 strongest core
  links and without an alarm or a change. Most of the flows belong to 500 weak core links with about 22 outliers in each of four
  channels, so a limit of 16 a cell cut a healthy window only from 89,000 to 70,000 flows, and one of 32 to 81,000. Of 26 faults at full size
  all were still named, with the same p50 and p90, but the slowest after 53 and 58 s instead of 43. On 6,144 hosts nothing changed.
  A quarter less inference did not justify that. Not kept.
- **One fused loop for the baselines** (convert, update, convert back) was not vectorized and took 20% of the profile, five
  times the scalar code that it replaced. As three loops it takes 1.5%.
- **Keeping the state decoded between windows** would save the 1.5% that decoding takes once the baselines are columns, and
  would make every field that is not encoded exactly a way for digests to depend on failovers. Not built.

## Considered and not built

| Idea | Why not |
| --- | --- |
| Fewer bits for the baselines | A mean that learns at 1/100 needs steps of about 0.01 standard deviations, or rounding adds to its noise. That saves 11 of 76 compressed bits a link |
| Learn a rotating quarter of the links | Three quiet minutes would give nine samples instead of 36 |
| Checkpoints as differences, with a rotating eighth in full | Estimated 5.3 MB instead of 9: each window brings about 4.5 new bits for each mean, and a quarter of the bytes has no fixed layout. A new localizer and `verify` would need eight blobs |
| Three stripes of the checkpoint down three trees | The root sends a third, but one slow node at the top of any tree delays every member |
| Fewer owners than nodes | The lowest level of the tree has the smallest summaries, so removing it gains the least, and a surge would begin with a resend |
| Count window N + 1 while the localizer concludes window N | Its thresholds, masks and offsets would be a window older, which changes detection. Only deduplication, 3% to 6% of an owner's work, is independent |
| Pause segment copies while a summary is in flight | At 40M records/s on a saturated network, the count round took about 1 s longer than its slowest owner. But up to 64 MB of copies are already on their way, which drain in about the summary's own time, and an idle link lowers the throughput that was the limit |
| Shards in proportion to each machine's measured speed | Machines differ by a factor of two, but the copies, over half of the bytes, go by position in the ring. It could not be tested on one machine |
