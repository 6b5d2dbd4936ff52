# states-15: the healthy sibling of a partly blackholed host cable got the alarm

**Found by** an independent model testing the states of links and drains. It is a remainder of [rejudge-2](rejudge-2-blackhole-blames-sibling-cable.md).

**How it showed.** A host had a bundle of two, and one cable blocked 30% of its flows in both directions. The other cable got an alarm, and its drain was granted. That happened in 2 of 150 such faults, and more often just after the faulty cable's maintenance.

**Causes.** Both are in `CableComparison`, and each explains two of the four traced runs.

- A cable's outbound records were taken for survivors only if inbound flows stalled. But the first stalls can be the sibling's outbound flows, whose ACKs the cable blocks. After a maintenance, the inbound stalls are excluded for 20 s more.
- Both directions of the sibling were compared with the cable's inbound records, and the two results were added. Five inbound records that were healthy by chance thus counted twice.

**Fix.** Stalls of either direction suffice. Of two comparisons with the same records, only the stronger counts. All four runs now have no alarm on a healthy cable.

**What failed.** Taking the stronger comparison whenever flows stall, even for different records, took the alarm from a flapping cable (`unmetered-blackholes:77000012226`).

**Tests.** `partly-blocked-bundles:9300007364` and `:9300011364` in `regressions/runs.txt`, one for each cause. Both failed before.

**Cost.** On fresh seeds, without the oracle, no fault lost its alarm. Three alarms came 5, 15 and 20 s later. An independent run of 161 other faults on fabrics with redundant cables gave 105 alarms instead of 107, and named 114 faults instead of 117. This fix is the probable cause; that was not bisected.

| Runs | Faults | False alarms, before and after | Faults with an alarm, before and after |
| --- | --- | --- | --- |
| `partly-blocked-bundles`, 30 from seed 77300000 (under the name `partial5`) | 150 | 1, 0 | 7, 7 |
| `unmetered-blackholes`, 30 from seed 77300000 | 150 | 0, 0 | 104, 104 |
| `redundancy` with 3 pods of 4 racks of 8 hosts, 32 from seed 77200000 | 196 | 0, 0 | 87, 87 |
| Ten such cables whose faults begin in their maintenance, 4 runs | 40 | 3, 0 | 0, 0 |

**Still open.** In `unmetered-blackholes:77000021226`, a cable of a dual-homed host blocks 30% of the outbound flows, and its sibling gets an alarm, as it did before. That fault slows the inbound flows of both cables alike, but the sibling had 40 slow ones of 90 against 13 of 76, which passes the margin of 6 nats for two windows. It was 1 of 300 faults of that scenario, and is in `known-failures.txt`. A larger margin was not tried.
