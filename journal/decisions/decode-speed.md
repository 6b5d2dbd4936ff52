# Decoding speed

## Problem and roofline

All of `analyze` has 200 ns per record, and we aimed at well under 50 ns from the capture file to
record columns. **We missed that: it takes 64 ns**, down from 103.

For 22 IPFIX records per datagram, the copy from the page cache and the packet headers take 8 ns per
record, measured. We estimate 2 ns for the payload hash, about 5 ns for one cache miss per message
in the session table, and 20 to 25 ns for roughly 300 instructions that read 13 fields, pack 10 and
expand 19 columns. That puts the floor of this design near 40 ns.

The first estimate, before any measurement, was under 30 ns. It counted loads and stores and forgot
bounds checks, the pointer to each field's descriptor, and that streaming captures evict the session
table from every cache.

## Result

`DecodeBenchmark`, 26,000 exporters, idle machine, alternating runs; ns per record through columns,
median and range of three runs.

| Input | First version (ad7009e) | Now (f373b3e) |
| --- | --- | --- |
| IPFIX, 22 records per datagram | 103 (93 to 113) | 64 (60 to 67) |
| IPFIX, 3 records | 192 (184 to 197) | 127 (125 to 130) |
| IPFIX, 22 records, one file per exporter | 241 (232 to 243) | 154 (150 to 154) |
| NetFlow v9, 22 records | 104 (92 to 108) | 65 (61 to 87) |
| NetFlow v5, 22 records | 75 (73 to 91) | 71 (69 to 72) |
| sFlow, 6 samples | 200 (192 to 208) | 130 (127 to 138) |

## Each change

These were measured one after another on a busy machine, where the same code alternates between two
speeds 1.6 times apart. The figures are the best of nine repeats through normalization, including
the exporters' first templates; differences under 5 ns are noise.

| Change | 22 records | 3 records |
| --- | --- | --- |
| First version | 78 | 202 |
| Hardware CRCs instead of XXH3 in Java | 75 | 159 |
| Widths accumulated while staging; rows written by straight-line code | 62 | 145 |
| A template equal to the last with its id is not compiled again (start-up only) | 52 | 146 |
| Layout as a JIT constant, and `addRecord` split so that it inlines | 44 to 47 | 121 to 142 |
| One CRC-32C over two halves instead of two CRCs over all | 48, no visible gain | 128 |
| Sessions keyed by a hash and shared between like exporters | 39 | 70 |

**Sessions.** Two instructions took three quarters of the samples in the message decoder: the load
of a hash slot and the load of the session object behind it, about 240 ns per message together. Now
a session is an immutable, interned value under a 64-bit hash of its key. The key and value arrays
are loaded in parallel, and the value is shared and in cache. Two of 26,000 keys collide with a
probability of 2e-11.

**The layout as a constant.** `FlowSetReader` is loaded again as a hidden class for each busy
template, with the layout in a static final field. There is one source for the general and the
specialized loop. It gained nothing visible until `addRecord` was short enough to inline. Measured
alone on the busy machine it seemed worth 2 ns, and we removed it (ecf3a98). On the idle machine
normalization then rose from 43 to 54 ns for IPFIX, from 41 to 51 ns for NetFlow v9 and from 90 to
104 ns with 3 records, so it came back. Small differences cannot be judged under load.

**sFlow.** The length check on every word was a call, because it built its error message inline.
Moving that out took normalization from 112 to 73 ns.

**Many files.** Reopening each file only to find its end was avoidable. Together with buffers sized
to the heap and the file, that took reading 26,000 files from 130 to 85 ns per record. The rest is
opening files and cold buffers; at 9 KB per file this is the worst case.

## Tried or considered without gain

- A column capacity of 1,100 instead of 1,024, against cache-set aliasing: no change.
- Memory-mapping captures (not tried): it would save one copy, but the resident size would grow with
  the dataset, and 26,000 mappings are near the kernel's default limit.
- Fixed-width rows (not tried): they would save perhaps 15 ns here and cost more in replication; see
  message-format.md.

## What is left

Expanding 19 columns takes about 20 ns; a reader for only the columns that the analysis uses would
take less. A message costs about 200 ns whatever its size, which dominates small datagrams; looking
up the sessions of several datagrams at once would overlap their cache misses.
