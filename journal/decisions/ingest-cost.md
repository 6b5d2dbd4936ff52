# The cost of a record from the socket to the worker

## Problem

UDP to publication should take 400 ns a record, of which about 200 are left for receiving, decoding, spooling and three copies. **That is missed.** On the plain fabric
this part fell from 381 and 416 ns to 345 and 351 ns, in two pairs of runs, and the total did not change beyond the noise. The large gains are for dual-stack fabrics and sFlow.

## Where the time goes

`compare-udp` now prints the CPU time of each thread. The table has ns a record in the last 60 of 90 s, for the third of three alternating pairs, on a virtual machine of 32 cores. Three
clusters ran at a time. The host withheld CPU time in all runs, and least in this pair. The floors are estimates, from the kernel's time for a datagram, 400 instructions a record, and passes over memory.

| Threads | Full fabric, 3.9M/s: e9d04f72 | 0dd822df | `medium`, 1M/s: e9d04f72 | 0dd822df | Dual-stack `medium`, 2M/s: e9d04f72 | 0dd822df | Floor, plain |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Relay: receiving and decoding | 174 | 163 | 206 | 191 | 305 | 240 | 80 |
| Relay: spool | 14 | 8 | 18 | 13 | 32 | 9 | 5 |
| Relay: batches, sending, collector | 57 | 43 | 49 | 48 | 80 | 46 | 15 |
| Nodes: event loops | 131 | 106 | 169 | 176 | 186 | 141 | 40 |
| Nodes: disks | 34 | 28 | 57 | 53 | 44 | 37 | 15 |
| Nodes: analysis | 746 | 594 | 482 | 534 | 939 | 876 | |
| Nodes: collector | 55 | 44 | 25 | 22 | 31 | 25 | |
| Nodes: compilers | 38 | 38 | 86 | 101 | 48 | 52 | |
| All | 1,288 | 1,075 | 1,162 | 1,187 | 1,792 | 1,482 | |

The other pairs took 1,748 against 1,540 and 1,095 against 1,194 on the full fabric, and 1,860 against 1,380 and 1,340 against 1,333 on `medium`. Both commits lost datagrams at the sockets in the first pair on the
full fabric, and 0dd822df lost 1.6% in the second; the cause of that was not established. The run of e9d04f72 in the table fell behind, and its relay reported 9% of the records as expired.
The later commit has other changes to the analysis too. nfcapd took 381 to 752 ns beside the runs on `medium`.

## Each change

Decoding was measured with both builds in one JVM, which alternated every four blocks of the same capture of the full fabric. Separate processes differ by up to 30% on a shared machine, and this method by 1%.
`CaptureDecodeBenchmark` has the same loop for one build. All messages kept their bytes, except in the fourth row.

| Change | Its own gain | Floor |
| --- | --- | --- |
| A record is converted as it is staged, and wide rows are written with the writer's state in registers | Dual-stack 6%, sFlow up to 6%, plain between -3% and 1% | |
| sFlow's data sources lie in one flat table and are looked up together, and sections are encoded without lists | sFlow 163 to 118 ns | About 60 |
| A template is checked once in a message, and the lookups of a stream's positions overlap | Dual-stack 137 to 124 ns, plain 44.7 to 43.8 | 30 for plain |
| An address base for each family (message version 7) | Dual-stack **43.7 to 22.1 bytes**, decoding 110 to 101 ns, unpacking 26 to 24 ns | 17 bytes without IPv6 |
| The spool overwrites resolved files | Its writes 21 to 6 ns, in two profiles. It gains nothing during a backlog, when no file is resolved | 5 |
| The scrubber hashes pieces that bypass the page cache | 15 to 10 ms of each second for three nodes, in two profiles at different rates | 5 |
| No second poll under traffic ([reverted](#fewer-wake-ups-lose-bursts)) | The standby thread 14 to 6 ms a second, in two runs | |
| A pause of 10 ms instead of 4 ms, unless a socket was busy in the last minute ([reverted](#fewer-wake-ups-lose-bursts)) | 232 to 106 wake-ups and 49 to 34 ms a second at 0.1M records/s, in one simultaneous pair | |
| The forwarder keeps chunks in memory across files; templates are encoded by instance; a batch builds no Status | Not timed alone. Their parts of the profile were 5, 6 and 4 ns | |

Together, decoding went from 49 to 48 ns on the plain fabric, from 121 to 95 on the redundant one, and from 139 to 107 with sFlow.

### Two address bases

A datagram with both families had rows of 28 address bytes, because every row took the widths of the distance between the families. No choice of one base avoids that, so the format changed.

| Option | Verdict |
| --- | --- |
| Widths for each family | Smaller still with random interface identifiers, but rows would no longer have fixed positions |
| Convert only when sending | A relay that is put back to e9d04f72 would find messages in its spool that old nodes refuse |
| Convert in the relay and when sending, until the Status permits version 7 (chosen) | Costs a second pass for such messages during an upgrade |

The two relays of a pair can deliver one datagram in both versions. Comparing and hashing records therefore convert to version 6, which gives exactly the bytes of e9d04f72. The digests of dual-stack input change.
At first they also depended on the version of each message, and thus on which relay's copy counted, and on whether a relay had spooled it before its first Status. Converting every message for its content hash
would cost most of the gain. That hash therefore omits the rows of a message with IPv6 sources, and keeps its header with the payload hash, its sections, its mantissas and its bases.
On a dual-stack `medium` of 40 s, all other fields of the windows were equal, and `replay` gave the digests of `analyze`.

### Spare spool files

Most of a buffered write was the allocation of pages. Direct writes would make the decoder's thread wait for the disk, so files are reused instead. Three rules keep that safe. An end marker follows each write, so that the
earlier content is not read. A file is reused only after the spool has closed it, or a late truncation would cut new data. Its rename must be durable first, or a power loss could leave new chunks, with their watermarks, before older ones.
A failed rename or open at first left the file on the disk, outside `max_spool_bytes`, until the next start. It now stays a spare under both names until it is open.

### Fewer wake-ups lose bursts

Both savings in the receiver were reverted. Each version of `UdpReceiver` ran alternately with its two threads on two cores of a loaded machine, without decoding. After 0.1 s of light traffic, one burst of 1,400-byte
datagrams came over loopback. The smaller buffer was set by requesting that size. Each cell has the dropped datagrams of three rounds of six bursts.

| `rmem_max` | Exporters | Burst | e9d04f72 | No second poll (9c475d49) | And the longer pause (0dd822df) |
| --- | --- | --- | --- | --- | --- |
| 4 MiB | 1 | 12,000 at 400,000/s | 0, 0, 497 | 0, 0, 0 | 770, 274, 244 |
| 4 MiB | 1 | 12,000 at about 570,000/s | 0, 0, 2,001 | 0, 0, 1,722 | 6,803, 3,546, 4,118 |
| 4 MiB | 1 | 12,000 at about 620,000/s | 346, 1,239, 2,190 | 228, 1,170, 471 | 12,881, 9,239, 11,003 |
| 4 MiB | 256 | 100,000 at about 600,000/s | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| 212,992 | 1 | 2,000 at 200,000/s | 2, 0, 718 | 0, 0, 2,183 | 0, 78, 750 |
| 212,992 | 1 | 2,000 at 400,000/s | 752, 266, 346 | 616, 292, 1,215 | 491, 462, 1,702 |
| 212,992 | 1 | 2,000 at about 590,000/s | 1,610, 2,018, 2,253 | 2,231, 1,754, 3,801 | 1,712, 2,629, 3,604 |
| 212,992 | 256 | 40,000 at about 590,000/s | 1,682, 408, 2,114 | 688, 1,020, 1,676 | 398, 1,262, 2,096 |

The longer pause loses several times as much wherever one socket takes a burst. Without the second poll, a lightly loaded thread pauses twice for each read, so a burst more often begins in a pause. That difference
is within the noise, but it was not shown to be harmless, and it saved only 8 ms a second. With many exporters the versions were alike, so this does not explain the loss of 1.6% above. Buffers of 64 MiB were not measured, since all versions pause for 10 ms with them.

## What failed

| Attempt | Result |
| --- | --- |
| A faster loop for plain rows | We expected to halve it. The reader has 245 machine instructions a record and the three packing loops about 150, with no large waste. A record inside the loop and `-XX:-UseFPUForSpilling` changed nothing |
| A branch-free writer of 64-bit words | 5% faster for wide rows, and 5% slower for narrow ones |
| `-XX:-UseCountedLoopSafepoints` | 3% in the worker, on one shared core. Not adopted, because a long loop would then delay every pause |
| Four collector threads instead of 23 | 191 against 230 and 104 against 114 ns, in overloaded runs. Not established |
| Only the first compiler for Netty, consensus and storage | The event loops took 174 instead of 213 ns, in one overloaded pair in which all else was slower. It only moves the warm-up |
| The relay inside the nodes | 1,114 against 1,194 ns in a simultaneous pair, and with e9d04f72 1,156 against 1,095. It already passes its arrays to the owner, and shards already follow it. The spool must stay, or a kill would lose 10 s of records |

## What stands in the way

1. The analysis takes 530 to 600 ns in a cluster, where a warm worker alone takes about 200. The rest was not divided between each window's fixed work and code that is not yet optimized.
2. Receiving takes 45 to 60 ns in the kernel with `recvmmsg`, and decoding 45. Fewer instructions need vector code over many messages, which the compiler does not generate for 22 rows.
3. The event loops have no part above 15 ns. A third of their time is in code that is interpreted or still profiled, because a method that runs once for a batch is optimized only after minutes.
4. The nodes allocate 370 bytes a record at 1.6M records/s, of which the batches are 18. Pooling them would hardly change the collector's time.
5. In `analyze`, reading, decoding and storing take 80 of about 500 ns, so no change to them reaches twice nfcapd's rate.
