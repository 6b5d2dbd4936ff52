# The record loop, fourth round

## Problem

`analyze` should handle twice the 3.2M records per CPU-second that nfcapd stores, which is 156 ns a record. **The target is missed by a factor of three.**
On 60 s of the full fabric it takes 454 ns, against 491 ns for a09a53a7, which has fewer features.

## Where the time goes

Nanoseconds for each of 236M records, by async-profiler with kernel time, on a busy machine. One run each, with one thread; repeated runs differ by about 5%.
The floors are estimates, from 10 simple instructions a nanosecond, 3 ns for an overlapped miss of the L2 cache, and 5 GB/s from the page cache.

| Part | Before | After | Floor |
| --- | --- | --- | --- |
| Reading, decoding, packing and storing messages | 70 | 67 | 20 without packing |
| Deduplication and digest | 14 | 12 | 4 |
| Unpacking and normalizing | 39 | 20 | 0 without packing |
| Coverage sample and tallies | 36 | 15 | 5 |
| Host profiles and counters | 34 | 22 | 10 |
| Classifying, scoring and exporter counts | 39 | 31 | 15 |
| Tracing, core counters, retention and smaller scans | 105 | 88 | 40 |
| Localizer | 72 | 53 | |
| Compilers | 78 | 78 | |
| Collector | 45 | 20 | |
| Inventory, routes, encoding and the rest | 37 | 43 | |
| Sum | 569 | 449 | |

The localizer's gain is that of other changes. The last four rows alone exceed the target. A longer dataset spreads the compilers and the start over more records,
but the record loop would still have to reach its floor.

## Each change

All kept the digests, on the full fabric and on a fabric with bundles. The first four were also compared on IPFIX, NetFlow v5 and sFlow datasets.

| Change | Before, ns | After, ns |
| --- | --- | --- |
| `RemoteRecords` in arrays by rack, instead of maps of records | 25 | 6 |
| Rows are separated by message and converted by chunk. A loop over 22 rows is mostly overhead, and is not vectorized | 25 | 13 |
| Vectorized margins select the rows that the normalizer inspects | 9 | 5 |
| The content hash uses a scratch buffer; its copies were a fifth of all allocation | 9 | 7 |
| Counters of destinations behind partitioned buffers, and profiles in runs | 32 | 23 |
| Repeated records are compared by switch at the end, instead of in one set | 7.5 | 3 |
| Masked flows are unscored after their counters were loaded | 7 | 5 |
| Rows are packed in loops with local state | 35 | 31 |
| The levels of mild outliers come from one word, and exporter counts from columns (all of scoring and metering) | 28 | 24 |
| No passes for packet samples in a window without any (all answers) | 25 | 21 |
| A nursery that holds a window's garbage, with a collection between windows. It adds 1.1 GB of resident memory | 36 | 17 |

## What failed

- **Partitioning by receiver** gained nothing. Many records describe ACKs, and their *sender* is the remote host. Partitioning by the record's destination did gain.
- **A table of four bytes a host** for profiles took 12 ns, runs of hosts 11.5, and a loop for each table 10. We had expected 4: a chunk evicts even small tables from the L2 cache.
- **Staging mantissas in `addRecord`** doubled the decoder's time, because the compiler stopped inlining it. It now only copies fields.
- **Splitting the tracer's entry loop, and the search for groups**: no gain. Removed.
- **Chunks of 1,024 rows with six times the compile thresholds** outside the record loop: 25 ns less in the compiler, and as much more in slow code.
- **Less inlining** saved 16 ns in the compiler and lost over 40. Five other sets of compiler options lost 6% to 40% on `medium`.
- **Read buffers of 32 KiB, AVX2 and compact headers** together, and tolerating dead space in full collections: no gain.

## Not tried

The Vector API would replace loops that are already vectorized and take under a tenth of the time, and its incubator module prints a warning at every start.
Keeping raw datagrams would save about 50 ns here, but triples the bytes in spools, copies and the heap of a cluster.

## nfcapd

Given the full fabric's 25,000 exporters at 100,000 datagrams a second, nfcapd used a whole core and kept under a tenth of the records: 0.17M to 0.19M per CPU-second.
That measures its limit on exporters, so we compare with its rate on `medium`.

None of about 20 runs on the full fabric repeated the fourfold CPU time of one earlier run. Only two of them had several threads.
