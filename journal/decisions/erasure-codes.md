# Erasure codes for checkpoints and segments

## Problem

Every node received and synced a checkpoint of 10 to 14 MB in each window, and each record crossed the network twice more for its
copies. On the test machines a byte between peers costs as much CPU in the network tunnel as in the JVM.

## Measurements

Nine local nodes of two threads on 16 cores of an idle EPYC machine, `bench wavecrest` at 4M records/s without events, seconds 30 to
70, commit 4442214 with one mechanism changed in each row. Three runs each; two clusters ran at a time and shared one disk, which
makes the syncs, and so the delays, noisy. All record counts were right.

| Variant | Peer bytes a record | Disk bytes a record | Analyzers, ns a record | Watermark to publication, p50, s |
| --- | --- | --- | --- | --- |
| Whole checkpoints, three copies | 41.0 | 57.7 | 917, 891, 836 | 1.00, 1.47, 1.38 |
| Checkpoint fragments, three copies (default) | 38.4 | 54.9 | 1,010, 845, 907 | 1.16, 1.46, 0.92 |
| Checkpoint fragments, segments as 4 + 2 | 25.7 to 26.6 | 29.6 | 924, 932, 840 | 1.00, 1.17, 1.02 |

Bytes are over the whole run. CPU and delay differ by less than the noise.

## Checkpoints

| Option | Verdict |
| --- | --- |
| Byte differences to the previous checkpoint | Measured on `medium`: 1.5 times smaller for the baselines after 15 windows and 2.1 after 75, and larger for the lists, whose entries shift |
| A checkpoint every few windows, and recomputation | Needs the senders or the segments of committed windows, which a majority may lack |
| Copies on a bare majority | Halves the bytes, and waits for the slowest of them |
| One fragment for each voter (chosen) | Three checkpoints' worth up to 32 nodes, and a tenth of one for each node beyond |

Two majorities share one node, so fragments on a majority are not enough. The commit waits until every majority has a third of the
fragments. A lower rate would wait for fewer nodes, but the localizer would send more than the root of the tree did. Nine nodes save
5 of 8 copies, and 32 would save 28 of 31. On 32 two-core machines at 4M records/s, the time from the compressed checkpoint to the
proposal fell from 0.4 s (9f24688) to 0.2 s (f0c62d6), in one run each.

A fragment describes itself, so the control log, backups and the hash of a checkpoint did not change.

## Segments

Six fragments halve the disk bytes and save a third of all peer bytes, for no measurable CPU on loopback. Copies stay the default:
they survive two of three zones, work from three nodes on, and are repaired by reading one copy instead of four fragments.
At 40M records/s on 32 machines, a record took 20 peer and 24 disk bytes, against 32 and 47 with copies, in one run each.
Encoding runs on the event loop, where it took 6% of a node in the surge.

## The coder

A search for a Java Reed-Solomon library found repositories, but no maintained artifact. The code is a Cauchy
matrix applied as XOR of packets, with the 16 sums of each four packets computed once. Warm, it encodes 12 MB into 32 fragments in 20 to
27 ms, and 4 MiB into six in 3 ms.

## Noticed and left

- The checkpoint that `verify` needs is still stored whole on three nodes.
- A repaired fragment has a random index, so two nodes that repair one segment at once get the same with probability 1/250.
- While a zone is down, too few nodes answer, and checkpoints are whole again.
