# Learning the hashes of opaque switches

## Problem

No operator can state an ASIC's hash. Behind opaque hashes, ACK paths were always uncertain, and 125 of 459 clear faults got only an advisory.
Vendors' manuals and Broadcom's API list CRC-16 (BISYNC and CCITT), halves of CRC-32 (Ethernet and Koopman) and XOR folds, all linear over GF(2).

## Options

| Option | Result |
| --- | --- |
| Span the kernel from keys with one egress | Needs no polynomial. It learns only the bits that a power of two uses, so a drain from 4 members to 3 loses everything, and each switch needs its own matrix. Kept as `KernelSolver`, for hashes outside the catalog |
| Enumerate the seed of a known polynomial | Feasible for 16 bits only. Kept for weights that all exceed 1 |
| Solve the seed over GF(p) | A remainder modulo p is linear in the hash's bits, with the seed as signs. One elimination of 38 rows replaces 2^32 seeds, and also finds the bit offset and the reflection. Chosen, with a catalog of 19 checksums and 8,507 layouts |
| Learn an unknown matrix before an odd modulus | Not built: it is a parity problem with heavy noise |
| Try all 2^32 seeds of murmur3 | Not built: we estimate 3 CPU-seconds a switch with vector instructions. Only small and stated seeds are tried |

Switches share functions, so only the first switch of a model pays for a search. Labels are counted in the count round and requested in the evidence
round of the same window, which bounds summaries without a window of delay.

## What failed

Figures are the shares of traces that equal the true path from 120 to 180 s, on calibration seeds of `vendor-hashes.yaml`.

- **Identifying a group by its set of members.** When the feed only reordered next hops, 1.5% to 3.5% of all traces were wrong until the model was refuted.
  With the order in the key, the mean wrong share of seed 5 fell from 0.58% to 0, and its correct share rose from 98.4% to 99.6%.
- **Fitting bucket tables as soon as other reductions fail.** Ten bits of a related function contain the true top bits, so a table of 1,024 slots was accepted from
  a few collisions. It then never filled, because the stored labels were always those with the lowest flow hashes. Tables are now fitted last, and updated before
  labels are truncated. Both changes together took seed 8 from 77.5% to 99.5%, and seed 6 from 98.3% to 99.9%; we did not measure them apart.
- **An even modulus.** For 6 and 12 members the first null vector was the lowest bit alone, which is constant within a member.
- **Linux's policy 3 is not policy 1.** We expected the same hash of the 5-tuple. Policy 3 mixes it with the inner header's by lookup3. With that, and the ports at byte 28
  instead of our guess of 20, all 20,000 packets that a kernel forwarded match.
- **A quota of 48 labels and a budget of 160,000.** The full fabric learned only about 1,200 of its 26,000 switches a window, and had 48% of its traces after 40 s. Our reading is that both
  ends of a link report each flow, so that most groups needed two windows. With a quota of 80 and a budget of 256,000, another seed had 80% after 40 s and 99.4% after 70 s. Its
  checkpoint grew from 22 MB to at most 29 MB. In a profile of that run on a busy machine, a window took about 24 CPU-seconds: 12 in the tracer, 1.7 in the label scan and 0.2 in the learner.

## Left

A learned hop takes the tracer's scalar path. A window that refutes a model is not counted again; its locations are only widened. The order of a new
group is not predicted from earlier groups of its switch.
