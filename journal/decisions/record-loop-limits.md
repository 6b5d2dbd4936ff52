# The record loop, fifth round

## Problem

`analyze` was three times too slow for its target. The plan was to rebuild the loop on vector columns, and to trace fewer records. **Neither was adopted, and the target is still missed**
([figures](../../docs/performance.md#offline-analysis)). This round ran on Intel Xeon virtual machines of 2.1 GHz. When they are busy, the unchanged code takes 800 ns a record, against 450 ns on the earlier machines.

## Roofline

A busy core ran 6.6 simple instructions a nanosecond. An independent load took 1 ns from a table of 1 MB, and 3.7 ns from one of 8 MB.
In the machine code, an IPFIX record needed 167 instructions to be decoded, about 230 to be packed and 130 to be unpacked. A traced hop needed about 160, and 60 more to be counted.
A record has an estimated 2.6 such hops, so these loops alone have 1,100 instructions, or 170 ns at that rate. That is the whole target. Chunks of 512 to 2,048 rows, which fit the L2 cache, were no faster than 4,096.

| Part | ns a record, before |
| --- | --- |
| Reading, decoding and packing | 144 |
| Deduplication, unpacking and normalizing | 61 |
| Scoring and counting on host links | 112 |
| Tracing, counting and retaining 31% of the records | 145 |
| Workers' summaries | 40 |
| Localizer | 80 |
| Compilers and collector | 145 |

## Tracing fewer records at normal load

This would have saved up to 90 ns. The strides were forced on `medium` with the full fabric's records for each core link. Each group of rows has the same records, and no run had a false alarm.
The second group is `tools/benchmarks/dense-faults.yaml`. It adds weak losses, quiet links and more look-alike events to the scenario of the first. The traced shares are computed.

| Seeds | Stride, mild stride | Traced | Alarms | Named | Alarm delay | Naming delay |
| --- | --- | --- | --- | --- | --- | --- |
| 12 from 860000, 168 faults | 5, 1 | 31% | 138 | 155 | | |
| | 8, 4 | 17% | 135 | 155 | 0.1 ± 0.5 s | 0.3 ± 0.2 s |
| | 16, 4 | 11% | 138 | 154 | 0.2 ± 0.5 s | 0.7 ± 0.4 s |
| 14 from 8700000, 196 faults | **5, 1** | 31% | 145 | 164 | | |
| | 8, 2 | 20% | 143 | 161 | 1.2 ± 0.5 s | 0.3 ± 0.3 s |
| | 16, 4 | 11% | 137 | 164 | 0.6 ± 0.5 s | 1.5 ± 0.6 s |

After the first group we believed that the thinnest sample was free. The second contradicted that, and detection ranks above speed, so the strides stay.
Commit fc02ca48 has the alternative, which chooses the stride from the fifth percentile of the core links' records.

## Each change

Two builds ran in one process and alternated on sixteenths of the same input. Equal builds differed by up to 4% there. Each figure is the median of the last three passes.

| Change | Before, ns | After, ns |
| --- | --- | --- |
| Read buffers of 16 instead of 128 KiB. It had gained nothing with an L2 cache of half the size | 118 | 112 |
| Rows are staged without their base, and converted in two short loops | 112 | 107 |
| One table of host profiles; tables of levels; selection by bit masks; exporters' counts by run; CRCs of a message's records in the digest, in place of XXH3 | 336 | 308 |
| The tracer reads one table in each loop, and compacts only when a flow has arrived; a port is also sought from the last one | 310 | 302 |

The changes of the third row were not timed apart. In profiles, host profiles fell from 16 to 9 ns, levels from 7 to 4 ns, and the message hash from 10 to 8 ns. The last row is within the noise.
Thresholds of peer groups take 1.3 instead of 1.9 s on `small`. [Compiler options](compilation-cost.md) gained more than any of these.

## Not adopted

| Option | Reason |
| --- | --- |
| Rows of whole bytes for `analyze` only | An estimated 35 to 45 ns. It needs a second codec and a digest without the records, and copies of a message are ordered by their bytes, so `analyze` could count another copy than a cluster |
| That format everywhere | Its 7 further bytes would cost a cluster about what they save |
| `ObjectAlignmentInBytes=64` | 5% to 13% of a worker in one run, because vectors no longer span cache lines, but it enlarges every small object |
| Vectors of 32 bytes | No change |
