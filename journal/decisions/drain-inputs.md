# Removing an input gains no grant

Four known issues granted a harmful drain because something was missing: the first burst of a new cluster (feeds-2), the history
of cables that briefly left the inventory (cables-2), the records of a sibling in maintenance (cables-3), and the interface of
outside traffic (outside-rack). Each earlier fix had added a flag for its own case.

## The design

Every fact that permits a drain needs an input that shows it; `docs/internals/drains.md` has the table. Switches and links count
the windows in which they were observed, and start with none, whatever removed their history. That replaced the separate wait after
an upgrade, the mark for links added during a fault, and the state "impaired in maintenance".

| Case | Option | Assessment |
| --- | --- | --- |
| outside-rack | Every rack that does not export is unknown | Refuses all drains in a fabric that exports only from tier 2. Not built |
| | Unattributed bytes count on every such rack below the exporter | Built. Costs nothing without such traffic |
| cables-2 | Unknown if any link of the switch lacks history | Would refuse the safe drain of a blackhole after a replacement is added. Not built |
| | A link without history has the load of its fullest observed parallel link | Built |
| feeds-2 | Refuse for 120 s | Breaks every client that requests a drain in the first two minutes. Not built |
| | Wait for the measured active timeout only | Fails the test: until its burst, that rack's records equal those of a rack without long flows |
| | The measured timeout, or else the longest supported, 90 s. The request stays pending | Built. All 21 reproductions of earlier drain bugs pass; several request a grant after 30 to 45 s, and repeat on 503 |

The test of feeds-2 has a period of 110 s, and checks the advice of an alarm at 75 s. From 90 to 110 s that rack is still called
safe. A wait of 120 s would end after some of those reproductions give up, at about 105 s. It remains a known issue.

## What the first versions got wrong

| Version | Found by | Cause |
| --- | --- | --- |
| Any window that covers under 80% of a switch restarts its wait | A fabric with two hosts in a rack | Idle racks look uncovered |
| The same, only in incomplete windows | The checker: no answer in 130 s | It loses 20% of every 17th window, and the wait is 18. Now only a loss of 75% restarts it |
| Packet sampling needs no wait | The property test | Sampled NetFlow has a flow cache too |
| A silent rack counts only in maintenance | The property test | A rack that exports in bursts can be silent in complete windows |
| Unknown routes hide only the links near them | The property test | Untraced load was assumed to spread evenly above |
| A host behind an outside address has only the load that it sends | The property test: 78% for about 100% | No record shows where an outside destination is |

## The property test

`MissingInputPropertyTest` runs the same traffic with and without one of nine inputs. **The strict property does not hold.** In its
first run, 5 of 12 seeds gained grants. Most were estimates that moved from 81% to 79%, or ended a refusal that was itself wrong.
For six removals the test therefore accepts a gained grant whose true load stays within 85%, or within 100% beside a blackhole.
Silent exporters, removed exporters and missing counters must gain nothing.

Two sets of 36 fresh seeds, with three removals each, had 3 and 4 violations. Three led to the fixes above. The next section treats these four:

| Seeds | Removal | Cause |
| --- | --- | --- |
| 82019, 84019, 84035 | Host addresses, or history, during a blackhole | The load is learned anew while the blackhole suppresses it. It is 72 to 80% at present, and over 100% once that ends |
| 84026 | Host addresses | A host receives more at an outside address than its share of the replies. The true load after the drain is 87% |

## The last three known issues

**outside-host is fixed, and the cause above was a wrong guess.** Seed 84026 granted the drain in one sampled window, the eighth after
the change of address. The history records a host only while it bursts or has outside traffic, and took its other windows for idle. Its
mean spans at least 12 windows, so it was too low while the cables' baselines decayed. The unrecorded windows of such a host now have the
sum of those baselines.

**relearned-load is narrower.** In seed 84019 the granted bundle was at 72% by the estimate and at 113% in truth. The alarm had
survived the loss of the history, so the uplinks of its rack were unknown, but the other links that carry that rack's traffic were not.
The hosts of such a rack now count toward the 5% of unobserved hosts that hide all loads. With both changes, 82019, 84019 and 84035 gain
no grant without their history or without host addresses.

| Remaining case | Option | Obstacle |
| --- | --- | --- |
| A cluster starts during the blackhole | The rule above | The windows before the alarm count as healthy, so the rack has a baseline. `startingDuringABlackholeGainsNoGrant` still fails |
| | Discard a baseline that began shortly before an alarm | Not built. It also refuses the drain of a fault that begins just after the start, which `DrainLoadsTest` expects to be safe after 12 healthy windows. It needs the fault's onset, compared with the start of the history |
| A smaller rack, or a fault above the racks | Any fault without a baseline hides all loads | Not built. A large fabric may always have an open alarm, and would then grant nothing after a loss of the history |

**feeds-2 stays.** A wait of 24 windows, only for exporters whose records show no active timeout, was built and removed. It failed four
other cases in the detector's tests; `DrainObserverTest` and the cluster's tests were not run to the end.

- `awaitsTheActiveTimeoutThatRecordsShow` expects a safe drain in window 18 of a fabric without long flows. Until its first burst, the rack
  of feeds-2 sends the same records, so no rule passes both tests.
- Three cases of `WrongInputsTest` get the wait as their reason, instead of the unverified order of next hops.

A fabric with only short flows never shows its timeout, so it always has the longest wait, and clients that give up at 105 s get no
answer. Telling the two apart needs another input: the active timeout from an options record or from the inventory.

## Safe requests that are granted

A request is safe if no true load exceeds 70% after it.

| Seeds | Flow sampling | Packet sampling |
| --- | --- | --- |
| 1 to 10 | 83 of 86 | 83 of 86 |
| 83001 to 83030 | 252 of 270, 93.3% | 251 of 270, 93.0% |
| The same at e9d04f72 | 250 of 270 | 251 of 270 |

The aim of 95% is missed on the fresh seeds, as it was before. Of the 18 refusals under flow sampling, 9 name a bundle whose members
nothing reports, and 5 a distant link that the moved traffic could fill. Granting the former would need an input that is missing.
