# Bounded inference

## Problem

At e9d04f72, the localizer's time for a window depended on its flows without a limit.

- With dual-homed hosts, inference took up to 73 s on a quarter of the full fabric. The ACK path of such a host started at a
  frontier, which ignores known hashes, so a flow counted on hundreds of links although two paths are possible.
- In an incident on the plain fabric, a conclusion took 7 to 133 s of CPU time, and none of eight unrelated faults was named.

## Method

*The incident* is `wavecrest` at 600,000 records/s, seed 6101. From 50 s on, 16 spines drop 10% and 500 links drop 2% to 10%. From 65 s on,
eight unrelated rack uplinks, the *probes*, drop 5%. The same recorded messages went through each build in one process. Times are CPU times
of single runs, on a machine whose 32 cores had a load of 30 to 100, so they are high and differ by up to a half between runs.

## Where the time went

| CPU s a window, in the incident's fifth to eighth windows | e9d04f72 | Cause |
| --- | --- | --- |
| Drain advice | 61 | A projection for each link; see the decision on drains |
| Siblings | 7.5 | For each sibling at a failing switch, the counts of all links of that switch were summed again, with a tree lookup for each |
| Locating suspects | 5.5 | Each suspect traced up to 64 flows over other uplinks, and tested every faulty link against them, on one thread |
| Failing switches | 1.9 | Each suspect summed the counts of every failing switch before the cheap test of its flows |
| Attribution | 2.1 | |
| Explainer | 1.0 | |

We had expected the explainer, as on the redundant fabric. In the incident it was the smallest part.

## Changes, and what each gained

| Change | Gain |
| --- | --- |
| Trace the ACKs from both switches, each with half of the probability | In the prototype, inference fell from 73 to 0.2 s in the second window, and from 2 to 8 s to 0.3 s later |
| Omit the common low zero bits of a count column | In the prototype, the merged count summary fell from 9.6 to 6.9 MB |
| Sum the counts of a failing switch once a window | Siblings fell from 7.5 to 0.9 s |
| Test a suspect's flows before the counts of a failing switch | 1.9 to 0.08 s |
| Pure fits on overlays, in place of changing and restoring shared rates | No less CPU time, but comparisons and tests run on all threads |
| A budget of 200 core suspects, still on one thread | Locating fell from 5.5 to 1.3 s, with 330 to 400 suspects deferred |
| Trace the detours on all threads, and only test the links that they reach | The serial part of the decisions fell from 1.5 to 0.3 s, while the budget rose to 500 suspects, with 50 to 100 deferred |
| Take turns among switches | With the same budgets, 255 of the 500 faults and 7 probes are named within 65 s of the incident's start. In order of evidence alone, 64 and none are |
| Let congested links yield that turn | With 2,300 incasts added, 8 probes instead of 5, and no false alarm instead of one (live, seed 61003, one run each) |
| One table of rates, and columns of members | Selecting and refitting fell from 0.33 to 0.11 s. The machine was about twice as fast in the second run, so the gain is nearer 1.5 |
| Overlap the cache misses of the ACK branches, and select the host links once | Tracing a round trip on the redundant fabric fell from 1,700–2,200 to 1,250–1,560 ns, with equal paths |
| Thin all links by one factor at the evidence's byte limit | In a unit test, a hot rack of 24 MiB leaves the other links two thirds of their flows. One hash limit would leave them under 1% |

With four times the watchlist and ten times every budget, 272 of the 500 faults were named within 65 s, against 253 with the budgets. Seven probes
were named instead of six. The others have 25 to 130 flows a window, and gain 2 to 5 nats in each.

## Results

The incident's conclusion takes 1.9 to 2.8 s on four threads. With 1.2M records/s on the full redundant fabric, inference takes 0.7 s of CPU time.
In the first window of a fivefold surge there, the whole last round took 7 s on one thread, before the table of rates.
On 6,144 dual-homed hosts with opaque hashes, bundles of four, 200 faults, eight failing spines and a surge, it takes at most 1.7 s of CPU time.

Live runs had one analyzer, the generator and 20 consoles on eight cores of the loaded machine. *All parts* adds a twofold surge and 2,300 incasts.

| Input | Seed | Longest delay, s | Probes within 120 s | Other faults within 120 s | False alarms |
| --- | --- | --- | --- | --- | --- |
| The incident, on four cores without priority; the generator lagged by 36 s | 61001 | 50 | 8 | 403 of 493 | 0 |
| The incident | 61002 | 4.9 | 8, in 22 to 38 s | 318 of 485 | 0 |
| All parts, before congested links yielded; the generator lagged by 21 s | 61003 | 23 | 5 | 280 of 481 | 1 |
| All parts; the generator lagged by 25 s | 61003 | 27 | 8, in 23 to 67 s | 297 of 481 | 0 |
| All parts | 61004 | 12 | 8, in 25 to 88 s | 278 of 483 | 0 |

The false alarm was on an uplink to the failing plane, and its cause was not found. Both runs of seed 61003 also had four alarms on links of the failing spines,
which should only get the switch's advisory.

Paired with e9d04f72 under the earlier alarm policy, with `--no-oracle`, and with `--first-seed` 6100000 for the first six cases and 6100100 for the others:

| Case | Faults | Named within 120 s | With an alarm | False alarms |
| --- | --- | --- | --- | --- |
| `dual-homed` | 72 | 61 → 61 | 42 → 48 | 0 → 0 |
| `bundles` | 72 | 64 → 64 | 42 → 42 | 0 → 0 |
| `bundles-first-hop` | 72 | 61 → 61 | 37 → 37 | 0 → 0 |
| `unreported-members` | 72 | 62 → 63 | 14 → 14 | 0 → 0 |
| `vxlan` | 60 | 48 → 50 | 24 → 29 | 1 → 1 |
| `redundant-cloud` | 120 | 87 → 90 | 61 → 65 | 0 → 0 |
| `faults-among-operations` | 40 | 28 → 28 | 17 → 17 | 0 → 0 |
| `faults-in-overlay` | 40 | 30 → 30 | 22 → 22 | 0 → 0 |
| `all-opaque` | 20 | 17 → 17 | 2 → 2 | 1 → 1 |

Those builds lacked the repeated comparisons after an exchange. With them and the policy of four tests, 71 runs of the first six cases named 386 faults instead of 379,
with 175 alarms instead of 218, and 0 false alarms instead of 1.

## What failed

- **Exchanging all causes after one round of comparisons raised a false alarm** in `short-flaps`. Two flapping links of one spine shared their flows. The first
  exchange changed which of them explained the flows of a third, healthy link, whose comparisons from before lacked that rival. It thus had a margin of 95 nats.
  The serial code never had outdated comparisons. Now such a cause is compared again before it can be exchanged.
- **A larger budget for decisions named no more faults** (262 against 259 in 80 s, with a new alarm policy in between). We had guessed that the deferred suspects
  were the unnamed faults. Over half of those are host links, which have about 15 flows a window.
- The prototype gave each selected cause a reserved share and each later candidate half of the rest. That needs the candidates in sequence, so it cannot run on
  several threads. Now each candidate that needs no more than an equal share gets all of its fits, and the fits of the others rotate.

## Rejected

| Option | Reason |
| --- | --- |
| Limits in time | Verdicts would depend on the machine |
| A queue of deferred tasks in the checkpoint | The tasks differ in each window. An offset from multiples of the golden ratio reaches each position within three times the least possible wait, without state |
| Skip a sample's window | A window without flows looks like an outage, so the sample is thinned instead |
| Select causes on several threads | Each choice depends on the one before |
| A setting that scales the budgets | It would be part of the control log, for a value that no measurement asked to change |

## Left

- The limits add up to about 5 s on four cores, or 8 s with sampled headers and deficits. No measured input came near that sum.
- Open alarms have no limit, and each adds a constant amount of work.
- The watchlist does not rotate. Over a thousand stronger, unexplained links on different switches still keep a weak fault off it.
- The selection of deficits ends at its limit, and does not rotate.
- An owner traces every record of a dual-homed host, which is half of its time. A trace sample needs the destination's cable without a trace.
