# known-45: one false alarm in a full-size surge, which has not been reproduced

**Found by** a [benchmark of a tenfold surge](../decisions/surge-recovery.md) on the full fabric, with release d35e9d7. Seed 7100003 of `surge.yaml` raised an alarm on L216380 after 345 s.

**What is known.** In today's simulator, that link joins tor4175 and agg128. None of the seed's seven faults, nor its incast, is at either switch.

**Attempt with analysis version 14.** The events of `surge.yaml` ran on 3,456 hosts and 5,952 links: 3 regions of 3 pods, 48 racks a pod, and 16 spines a plane. Each host had 2 records a second, and ten times as many from 90 s on, with the benchmark's load factor of 1.3 and slowdown of 1.5. Ten runs of 360 s from seed 34000000 had 189 million records. No alarm was false, and 66 of the 70 faults got one.

**Still open.** The original run had about 10 billion records and 312,192 links, so these runs may not reach the limits on candidates and fits. The cause is unknown, and no test shows it.
