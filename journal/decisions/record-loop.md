# The record loop and the trace sample

## Problem

A worker's step cost about 480 ns a record on a quiet machine and 650 ns on a busy one, against a budget of
120 ns. Local tuning had left no function above a tenth ([analyze-speed.md](analyze-speed.md)), so the loop had to
do less. **The budget is not met**: the step now takes 225 to 265 ns on a quiet machine (`StepBenchmark`, 2958702, the last
two windows of three runs; 16 for deduplication and the sample round, 220 for counting, 9 for evidence).

## Roofline

We had planned with 3.5 GHz. A chain of a multiplication and an addition, four cycles, takes 2.43 ns on these
virtual machines, so they deliver **1.65 GHz**, and 120 ns is 200 cycles. We measured that only after the redesign.
In the L1 cache a gather takes 0.45 ns, a compaction 0.7 ns and three additions to a row 2.6 ns. A miss that overlaps with
others costs about 10 ns for each cache line, and the shared L3 cache is of little use.

A record needs about 1.4 lines for its receiver's counters and half a line for the address. A traced record
needs about ten more, and 30% are traced. That is 50 ns of misses. Expanding the row takes 25 ns and tracing
with cached tables 140 ns a flow, or 42 ns a record. With scoring the floor of this design is near 150 ns.

## Options

| Option | Why not |
| --- | --- |
| Spread normal flows over the ECMP groups by expectation, without tracing | Polarized hashes make the even split wrong, and 20M records over 25,000 squared pairs of racks do not aggregate |
| Sample the mild outliers too | It divides their evidence by the stride, where sampling only normal records adds a share of (stride - 1) / 8 to its variance |
| Trace exactly for the candidates, in the evidence round | Nearly every pod has a candidate, so nearly every flow would be traced |
| The Vector API | It needs an incubator module, and is slow until it is compiled. Small loops get the same code |
| **Trace all outliers and a weighted sample of the rest** | Chosen |

Only the last was built. With a band's rate p, an estimated exposure multiplies the variance of its count by
1 + p (stride - 1): 1.5 for the mild band at stride 5, 1.03 for the medium band, nothing for deeper ones. The null model adds
that term explicitly, since the learned dispersion would lag when a surge changes the stride. A sparse link may have no normal record in
its sample and seem to slow every flow, so the estimate is raised by stride - 1, to its posterior mean. The sample's hash changes
with the window; otherwise the error for a persistent flow would never average out.

On the full fabric 30 to 33% of the records are traced: 10 to 12% outliers, 1.5% large records, and a fifth of the rest.

## Cost in accuracy

The stride was forced, since these fabrics are too small to be sampled. Suites `faults` and `large`, the same records in both columns.

| | Stride 1 | Stride 5 |
| --- | --- | --- |
| 32 runs from seed 700, 04fc02c: clear faults named; p50 | 149 of 152; 12.6 s | 149 of 152; 12.9 s |
| Marginal faults named; false alarms | 26 of 33; 1 | 25 of 33; 1 |
| 80 runs from seed 710, be3c8b9: clear faults named; p50; p90 | 388 of 393; 11.6 s; 17.2 s | 389 of 393; 12.1 s; 17.2 s |
| Marginal faults named; false alarms | 81 of 88; 0 | 82 of 88; 0 |
| `full-size-events` from seed 720, one run, 3c4b36a: missed of 40; false alarms | 1; 1 | 1; 0 |

The median alarm is 0.3 to 0.5 s later, and nothing else is distinguishable. Stride 8 would save about 25 ns more; it was
not evaluated, and time to name matters more. Stride 16 occurs only at three times the density. Its accuracy was not
evaluated either, except that on `medium` with a surge the mean utilization of the core links agreed within 2% in each of 14 windows.

## Each change

One window of 19.6M records, repeated in a warm JVM on a busy machine, where the same code varied by half. The totals are
the best repeat, and the other figures are shares of a profile scaled to it. At stride 1 the first change gave the same digests as before, and the
vectorized classification and scoring gave the same checkpoint.

| Change | Before, ns | After, ns |
| --- | --- | --- |
| The sample; a host's profile beside its counters; flat lists of hops; outliers' hops in one array (04fc02c), not measured apart | 657 | 227 |
| Counters of long and unscored records in the link's row | 19 | 8 |
| Prefetch of messages in the deduplicator and the reader | 10 | 7 |
| Classification in vectorized loops | 9 | 4 |
| Services, path classes, throughputs and ranks in vectorized loops | 22 | 8 |
| A direct-mapped cache of group keys | 7.5 | 4.4 |
| Selection of traced records in vectorized loops | 8 | 3 |

Ranking by density ratio and exact masking were added meanwhile, and cost about 15 ns.

C2 vectorizes a loop only if it is short, indexes all arrays alike and has no branch, lookup, `Math.clamp` or
`Float.floatToRawIntBits`. Such a loop takes 0.4 ns a record instead of 3 to 6. Chunks therefore start at row 0 and never exceed
a batch; a larger message is copied in parts. Rare cases (no TCP flags, cumulative counters, packet sampling) have their own
loop, which runs only if the chunk has one.

## What failed

- The first version kept the counters of long records in a second table. They are 4.6% of the records, but each took
  its misses one after another: 8% of the step.
- Chunks of 512 or 2,048 rows: no measurable change.
- Reading a row's three mantissas with one load: 10.6 to 10.2 ns. Kept, since it is the simpler path.
- Splitting the tracer's loop into a test, exceptions and stores: 13 ns before, 10 to 11 after, within the noise.
- A vectorized slot computation and a sparser table for host addresses: 8.4 to 8.6 ns. Removed.

## What is left

The largest items are now the misses for host counters (16 ns), core counters (14) and the tracer's headers and members (18),
and expanding rows (22). Partitioning records by destination would remove most misses, at the price of writing and reading
each record once more. A worker with 1/64 of the full fabric takes 90 to 130 ms a window, about a quarter of it for tables of all links.
