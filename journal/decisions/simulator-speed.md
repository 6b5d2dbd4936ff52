# Simulator speed

## Problem

The simulator is the load generator for 40M records a second and streams 9e10 records for the false-alarm bound. The
aim was 5M records per CPU-second, encoded, on the full fabric.

Figures here are M records per CPU-second of one thread on one partition of `wavecrest`, on a 32-core machine whose
other cores were all busy, so they are low and noisy. Old and new ran alternately.

| Change | Before | After |
| --- | --- | --- |
| First version: only sampled flows are generated, and a path is traced only if a rack at either end has a condition at that time | | 1.3 to 2.1 (3.0 to 4.5 on `medium`, which fits in cache) |
| Draw a rack's flows first, then look up all their hosts in one loop, and touch their profiles in another | 1.3 to 2.1 | 2.4 to 3.7 |
| No key object for each record; the hash's key is built where it is used | 2.4 to 4.1 | 2.2 to 3.9: no gain. Kept, as the API is simpler |

The first profile had half of its samples on two loads, the pool's slot and the remote host's profile, of which the
second depends on the first. Batching lets the processor overlap them. The wrong guess was that hashing and the
logarithms would dominate. After batching the profile is flat: host lookups 16%, building the flow 14%, and nothing
else above 5%.

Not tried: tables in place of the three log-normal draws of a flow, because a table cuts off the tails that the
detector is tested on; and skipping the first-hop hash, because real switches report the egress interface.

On an idle machine, three alternating runs of the last two versions gave 3.17, 3.28 and 3.40 with the key object, and
3.01, 3.06 and 3.32 without it: no gain, and perhaps a small loss. The aim of 5M is missed. `medium` runs at the same
2.8 to 3.6, so cache misses are no longer the limit; what is left is about 300 ns of arithmetic and branches per flow.
