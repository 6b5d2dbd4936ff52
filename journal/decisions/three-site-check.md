# Checking relays, route feeds and webhooks on three sites

## Problem

The checker spoke the acknowledged protocol itself, at 50,000 records/s. The stalls found at 236a423 were in the parts that it
replaced: relays, `routes send`, and the links between sites.

## Load

| Option | Verdict |
| --- | --- |
| The simulator's UDP load | The checker would share the product's encoder, and take the expected counts from it |
| One generator and a replicator | A datagram's source must be its switch's address, and the test network drops foreign sources |
| The checker's traffic, generated beside each relay (chosen) | It is a function of the seed, so both relays of a pair get the same bytes and the checker knows every count. 0.3 to 0.6 cores for 1.3M records/s |

UDP has no acknowledgements, so with single failures the rule is stricter than P1: every record sent is counted once. With
arbitrary failures the checker's own client sends each message too, and its outcomes are the ledger.

Two mistakes:

- The first large fabric had four spines of 25,000 ports. Comparing a candidate with its siblings then took half of the localizer's
  samples, a step took 6 to 7 s, and the cluster was 50 s behind after 120 s, before any failure. No such switch exists, so the fabric
  got pods, and a step took 2.3 s. The cost of a candidate still grows with its switches' ports.
- Java refuses to bind a loopback address that ends in 255.

Link faults were a factor of 20 on 70% of the flows. Attribution now calls that a slow host, by design, so they are retransmission
timeouts on the same share. Ceilings on host links were added to exercise the advisory feed.

## First run, at 946a49f

15 single failures in 1,065 s. All 4,191,539,440 records were counted, and the longest pause was 18.5 s. The run failed with five
violations, all of the detector.

| Finding | Cause | Change |
| --- | --- | --- |
| A false advisory and two false alarms on the first rack | Its ECMP order changed 7 s after the start. Outliers are always traced and were dropped as ambiguous, while 15 in 16 other flows stayed in the hosts' exposure. The hosts were learned as fast, and then frozen as suspects | Host offsets use an unbiased exposure |
| A host link's loss was named after 53.6 s, and a ceiling never | The timing test found bursts in faults that are uniform in time | Reported to attribution |
| A pause of 18.5 s when a relay returned from a cut | A new attempt forgot that it had expired, and waited for its backlog | Expired senders are remembered |
| Seven rebalancing attempts in 160 s of relay failures | Duplicates count as a shard's load | Less rebalancing when idle |

`analyze` of the first nine windows gave the cluster's digests and the same false advisory. A later commit did not, because the lagged
model no longer scored that window. With six route changes between 7 s and 17 s, an uplink had 226 outliers against 24 expected
before the fix, and was no candidate after it. Correcting the exposure everywhere was rejected: the estimate is noisy, and one that is
too low is evidence for a fault.

On loopback the checker found that a message's version byte was part of its hash, so that a sender of version 2 and `analyze` gave different
digests and samples. The checker keeps sending version 2, which tests that.

## Second run, at 83fd22a

The same seed and failures. No false alarm, all ceilings named, and a relay that returned from a cut caused no pause. The longest pause, 18.0 s, came from a cut link of
the leader's site: three attempts in 5 s, 4 s of resending, and a first step of 9.3 s on a new localizer and three owners. Three of nine loss faults on
host links missed 45 s, two of them for good.

A dataset with 24 such faults at once reproduces it in `analyze`. Times are from the onset to the window's end.

| Attribution | Alarms | Within 28 s |
| --- | --- | --- |
| f22ea01 | 24 | 20 |
| With a search that starts from a loss rate for each packet | 22 | 18 |
| The same, with a wider spread for repeated timeouts | 21 | 20 |
| With that start and a ladder of doubling timeouts | 20 | 18 |
| 3c0ce21: a queue's timeouts are judged by a typical flow, not one of one packet | 24 | 23 |

The guess of a local optimum was wrong: the better the fit to the true loss, the more it resembled a queue's usual loss for each packet. The checker's
faults are unusual in two ways: all flows are large, and every further timeout of a flow doubles, as in a burst of loss. They were left as they are.

## Random faults, at fa0e04e

30 minutes on 16 machines at 100,000 records/s, each message from the checker and through two relays, with 64 faults: no violation, 360 windows
equal to `analyze`, 230 recomputed by `verify`, 42 of 42 link faults named, and a longest pause of 38 s. It was the only such run. It used the default
fabric, whose hosts have 20 times the flows of those above, so it does not test the late alarms on host links. Old and corrupted disks were
injected only on loopback, in 12 minutes on five nodes, which passed too. All runs on separate machines took about 67 core-hours.

## Third run, at 24f0f83

The same seed and workload. No record was lost and the longest pause was 16 s, but of the first seven loss faults on host links four got
no alarm and one took 48 s. The run was stopped at 1,009 s, with nine violations.

The first was advised as a shaper of 270 to 490 Mbit/s, on a host whose healthy flows reach 80 Mbit/s. In the dataset of 24 faults, the
fault's own fit was right: 0.0037 timeouts a packet, of 208 ms, without a delay. The shaper's fit added a queue of 1.3 to 1.7 ms in both directions.
Flows of 100 ms cannot refute that, and the timeouts allowed to a queue grow with the square of its delay.

| Such a queue is limited to 0.5 ms | Alarms of 24 | Slowest | False alarms on 384 shapers in both directions |
| --- | --- | --- | --- |
| Never (2c96f2c) | 23 | 58 s | 3 |
| If the fault's fit has no delay | 24 | 18 s | 12 |
| If it also has no ceiling that 2% of the flows approach (chosen) | 24 | 18 s | 3 |
| The same, but a ceiling that consists of timeouts does not count | not run | | 9 |

The last two rows repeat only the seven runs with a false alarm on a shaper in the second. On 48 new runs with 960 shapers, rate limits,
bulk transfers and pauses, half of them with only large flows, the chosen rule changed neither the 28 false alarms nor the 91 misses. So it is
safe there but narrow: on long flows, timeouts of equal length fit a ceiling, and still count as a possible shaper.

## Fourth run

Commit 7b82bb1 with that rule (later committed as b9e25a8) and with the change to young baselines below, which was then dropped. It passed with the same seed,
workload and limits: 25 of 25 faults, loss named within 37.2 s, and a longest pause of 18.4 s.

The first seven failures and all signals kept their times. The last partitions came 45 to 90 s late, because commands to the test network were delayed. So the leader stayed cut off
for 71 s and returned at the moment a link was cut, one more analyzer was cut off, and the one-way cut overlapped the kill of a relay. The symmetric cut
hit the localizer's site but not the leader's, and the one-way cut hit both.

## A fault learned by a young baseline

At cdfeb79 a loss of 10% on a host link, from the 70th second of a fabric, was never named. Other causes won for four windows. Meanwhile
the link's expected outliers rose from 0.45 to 5.7 a window, at a score of 170: while a baseline has fewer than 24 windows, `isHostDrift` takes any
excess whose strongest band is the mild one for a converging offset, and learns it.

Freezing the baseline when the deeper bands together have more evidence named that link. It was not kept, because it gained nothing else: 120 misses and 2
false alarms either way in 96 runs with early events. And 2c96f2c names the fault after 15 s, before it is learned, with the same results
with and without the change on 120 seeds. Such a fault can still be learned if another cause wins for long enough.

## Random faults, at b9e25a8

The workload of the run at fa0e04e, with newly drawn faults. They began at 231 s instead of 50 s, so the run had 26 minutes of them and not 30. One relay machine was also
lost late in the run, for an unknown reason. The run failed: six of ten ceilings got no advisory, where fa0e04e had named all. It was not repeated.

The first 265 s of such traffic reproduce a miss in `analyze`. The ceiling is exactly 1,000 ms a megabyte, between the grid's 813 and 1,097. The fit takes 813,
a delay and a share of one half, and a slow host's factor beats it by 13 to 22 nats. The likely remedy is a finer grid for exact ceilings; it was not tried.

`waveline evaluate coverage --seeds 12 --first-seed 1310000` raised no alarm in its 36 runs. Of the 12 collector crashes during an incast, seven made windows incomplete and five did not.

## Random faults on one machine

The same workload, with a namespace for each machine. Kills replaced power loss, and there were no slow disks. All three runs drew their faults from one seed.

| Commit | Cores | Round trips between sites | Result |
| --- | --- | --- | --- |
| 41da501f | 4 | 60 to 80 ms | The cores were saturated after the first fault, and 17 windows were published in 645 s. Stopped |
| After faf58d4a | 10 | 60 to 80 ms | No violation for 760 s. Three full restarts left a backlog of 100 s, which saturated the delay emulator at 23 to 39 MB/s a site; it then dropped up to a third of the packets. Members kept being excluded, one window was published in three minutes, and a fault missed `P4`. Stopped |
| 53418018 | 10 | none | One violation, described below |

The second run is a lead: every new attempt makes the senders repeat their backlog, which may keep a narrow link saturated. It was not compared with d35e9d7.
The simulation [reproduces it](../bugs/saturated-site-links.md).

In the third, one host link slowed for 70 s in every 330 s. Its first two advisories ended as `relocalized`, 91 and 86 s after the repair. The third stayed open through the
fourth fault. A single such link in `TestFabric`, busy or not, recovers each time, so the workload's overlapping faults are probably needed. It was [fixed later](../bugs/repeated-slowdown.md).

## Simulation, at b9e25a8

Three of 10,000 seeds failed. All nine planted bugs were caught.

**Seed 7038** stalled for 41 s during a cut between sites, and then refused a relay's records as late. The first guess, that the third site's
only analyzer was excluded for a failed step, was not the cause. The leader kept pinging a removed member as the contact of its zone. That process
still answered, so the cut to the zone's remaining member went unreported. The fix changes the seed's random draws, so its passing
proves nothing; `SiteCutTest` has the case, and fails without the fix. Only 500 further seeds ran after it.

**Seeds 6291 and 6552** published 1,648 and 1,632 of 2,208 records as `complete`. In both, the tenfold surge began in the window's last 2 s,
and records were then lost: in one a slow sender expired, in the other a node shed messages. No later sequence number in the window shows the size of such a loss.
Both also fail without the latest change to coverage, 28f1736. They are not fixed. The cluster knows that it shed messages or stopped waiting, so it could commit
that fact with the window, but `analyze` would need the same input to keep P2.

## Review of the changed fault tests

One assertion was weaker: the simulation skipped the time to name a fault if any window of the run had failed. It now does so only for one between the onset and the alarm. Seed 7381 was replaced by
a direct test of the same race. The conditions for a late message and for an unverifiable window became stricter.

## Nine analyzers with power loss

The earlier runs on one machine used a script outside the repository, and replaced power loss by kills. `bin/check-sites` gives each machine an ext4 image,
and stops it with `EXT4_IOC_SHUTDOWN` without a flush of the journal. In a trial, a file kept its 5,000 synced bytes and lost the next 5,000, and an unsynced file
vanished. The kernel had no `netem`, so no delay was added between the sites.

| Run | Commit | Result |
| --- | --- | --- |
| 100 s of power losses | 8ae3520a | **Failed** the rule `delivery`. The checker did not know `precision`, which described events have gained |
| 30 minutes, seed 1, 72 failures | 8ae3520a | No violation, and 88,914,561 records counted. **The comparison with `analyze` aborted**, because the checker read a JVM's note on standard error as a route |
| 4 minutes with two lost sites and drains | be829b87 | Passed |
| No majority for 7 minutes, with live senders | be829b87 | Passed, with 57 skipped windows |
| 30 minutes, seed 2, 70 failures | fd1d1abb | [Passed](../../docs/internals/checker.md#random-faults). The fix of [archived maintenance](../bugs/archived-end-of-maintenance.md) came later |

In the first long run, repeats of 1,808 counted records were answered `expired` just after four disks in three sites were emptied, which can destroy all copies of an index.
The checker accepted that answer at any time. It now needs such a loss, so the loss of one site must cause none.

The checker's inventory had given rack `r` the region `r mod 3`, while its feeds sent contiguous ranges. That was harmless until a feed could expire, and is corrected.

While the spines' routes were unknown, drains were refused because a rack "would keep no healthy link". The refusal is right, but the reason does not name the unknown routes.

### Outages and size

Eleven stress scripts and three of outages and overload, all written against earlier releases, passed at 8ae3520a to be829b87. After ten minutes without a majority,
two new faults were named after 45 s. With one region down, three faults elsewhere got advisories within 45 s.

**A tenfold surge on three analyzers that share a core did not pass as written.** It had two cores. Its one generator thread made 1.4M of the 3.3M records/s, the cluster
skipped windows that the generator then still had to compute, and the run was stopped. With three generator threads on three cores and nothing else changed, no window was skipped
and both faults were named after 78 s.

## Noticed and left

- A relay that was paused for 30 s reports its buffered datagrams as `clock_offset` of their exporters.
- After a power loss, a relay warns that its spool "is full or damaged" for the unsynced last second.
- Two failures at once, and the loss of a whole site, were not measured at 4M records/s.
- After a cut link healed, the third site kept all shards for the 150 s until the next failure.
- In the 48 new runs above, 17 of 104 series of host pauses and 3 of 100 tenant rate limits raised an alarm, the latter all with only large flows.
