# The path from UDP to the workers

## Problem

UDP to publication should match nfcapd's records per CPU-second, about 300 ns a record. **It does not**; [Performance](../../docs/performance.md#on-one-machine) has the figures.

## Profile

async-profiler with kernel stacks, `compare-udp wavecrest 8`, 1.55M records/s, the last two thirds of 75 to 90 s, in ns a record. Each column is one run on five cores
of a saturated machine, where the cluster began with a backlog and equal code varied by up to 25%.

| Threads | e62f3c74 | be02efa0 | With the heap options | Floor |
| --- | --- | --- | --- | --- |
| Relay: the drop count | 168 | under 1 | under 1 | 0 |
| Relay: receiving | 85 | 64 | 58 | 50, in the kernel |
| Relay: decoding and packing | 84 | 65 | 61 | |
| Relay: spool, batches, sending | 62 | 39 | 38 | 20 |
| Nodes: event loops and disks | 165 | 163 | 151 | 55 |
| Collector | 119 | 126 | 50 | |
| Compilers | 163 | 205 | 143 | 0 in a long run |
| Analysis | 675 | 737 | 643 | |

A record's 16 bytes are passed over about 29 times, at about 2 ns each. With the kernel's receiving, that floor leaves under 200 ns for decoding and analysis.
The event loops spend a third of their time in code that is not yet optimized, and no method there takes over 17 ns.

## Each change

| Change | Its own gain, ns a record |
| --- | --- |
| `SO_MEMINFO` instead of `/proc/net/udp`. The table was long because the generators had 20,000 sockets on the same machine | 167 here, 4 on `medium` |
| `recvmmsg` through the foreign function API. The kernel's 51 ns did not change; the gain is the JDK's locks and address objects | 17 |
| A pause of up to 10 ms instead of 2 ms between reads, and one wake-up, chunk and write each 50 ms instead of each 450 KB | 5 in receiving, about 25 after it |
| An owner indexes a batch once on arrival, where it made four passes | 8 in that method; not visible in the thread's total |
| `MinHeapFreeRatio=70` and `MaxTenuringThreshold=1`. Large arrays had started a marking cycle every 4 s | About 70, for 50% more resident memory |
| An embedded relay reaches its node in memory, and shards move to the node that receives them | Not above the noise: the event loops took 121 instead of 132. It should be more with TLS, which was not measured |

A fixed, pre-touched heap of 4 GiB left the collector at 61 ns, and the first windows as late as before, so it did not become the default. A fixed heap with 16 MiB regions took 79 ns.

## Fewer passes

Two profiles of `compare-udp medium 260` on four saturated cores of a Xeon, in ns a record. **The first overstates the receiving and decoding by up to a third**, because a quarter of
its datagrams were late or dropped, and the machine was busier. The changes were not timed one by one.

| Change | Where it shows | Before | After |
| --- | --- | --- | --- |
| The decoder's thread reads the sockets, and a standby thread only if that is 8 ms late | Receiver and intake threads | 239 | 138 |
| Messages are written into their chunk's array, which is not concatenated or scanned again | Part of the row above | 16 | 3 |
| An owner reads a batch into its final array, and a holder into pooled blocks | The nodes' event loops | 147 | 108 |
| The same | The nodes' collectors | 54 | 38 |
| An embedded relay passes its arrays to the owner | Not measured | | |

In the second profile the relay takes 194 ns in all, and the nodes' loops, disks and collectors 172. The goal for their sum was 150. Analysis took 731, and the nodes' compilers 346.

**Alternating runs show no gain beyond the noise.** They are `compare-udp medium 160 40` on four cores, with seeds 7400011 to 7400013, in millions of records per CPU-second.
The later build also has other changes to decoding and analysis.

| Build | Relay | Relay and nodes |
| --- | --- | --- |
| Before | 3.91, 4.31, 4.18 | 0.47, 0.52, 0.48 |
| dc30f16f | 4.13, 3.86, 5.41 | 0.46, 0.48, 0.64 |

A single thread without a standby was rejected: a cold decoder or a stalled disk would overflow the sockets. Holders that keep the socket's buffers would save an estimated 5 ns more,
but their direct memory would depend on the sizes of the reads.

## Not built

| Option | Reason |
| --- | --- |
| Raw datagrams in spool, batches and segments | Saves about 20 ns of packing, but triples the 29 passes, the heap and the disks. The digest is over packed bytes |
| The spool as the first copy | Saves one of three direct writes, about 5 ns. Spool files mix windows and shards, so retention, repair and `verify` would need a second format |

## nfcapd on the full fabric

With 20,000 exporters nfcapd kept under a tenth of the records, at 0.15M to 0.2M per CPU-second. Its rate on `medium` is therefore the one to beat.

## Next

1. The analysis is over half of the time, and compilation an eighth of a short run.
2. A sender still copies each message twice to form its batch, at about 5 ns.
3. The relay looks an exporter up three times, and the owner once, at about 3 ns each.
