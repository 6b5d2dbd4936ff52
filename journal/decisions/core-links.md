# Misses and false alarms on links between switches

## Problem

The runs of c47fa34 had 50 missed faults on core links, 34 clear ones named after 30 s, and alarms on healthy links. We traced each miss and
sorted them by the cause that blocked them. Those seeds are therefore no longer fit for reporting.

## Changes

Each gain is on the runs that showed the kind, so it says that the kind is fixed and not how common it is. Attribution changed meanwhile.

| Kind | Change | Gain |
| --- | --- | --- |
| Reported siblings stayed tied: their margin was 3% of the gain, and 5% was required | The 5% applies only to the bound for uneven hashes. Reports also narrow the counts and the sample | 7 of 11 late or missed clear faults were named within 30 s |
| A faulty spine link carried one rack's flows only | Only flows known to cross a rival bound its rate | `opaque-every-hop:7100010651`: a set of 2 in place of a false alarm |
| The faulty link was not on the watchlist | Unwatched links at any hop are rivals | 2 false alarms |
| On real TCP, a flow was an outlier at one of two consecutive switches | A report fixes the next hop too | 1 false alarm |
| A link masked as congested left its rivals without outliers | Only flows that avoid the rival give it a margin | 1 false alarm |
| Another cause's stalled flows made congestion fit a blackhole | Explained outliers stay out of the sample | 3 false alarms |
| A second fault on the switch left slow votes that no flow could refute | They are discarded when that fault gets its alarm | 2 of 2 repeated misses |
| A wrong seed gave a `switch` advisory | A set of the uplinks | 4 of 4 |
| A fault on a congested link | A second attempt on the flows that avoid the queue | 3 clear faults of 6 repeated, one after 116 s; no marginal one |
| A known queue delay blocked faults in both directions | `CollidingFlows` has one direction, and gives an advisory | 2 clear faults in 4 runs |
| A pod's slow service on 10 of 64 polarized links | `WideService` | 8 false alarms of one run |
| An incast's flows dominated a core link | A delay must show on the other ports | 6 to 1 false alarms in 2 runs |

## Failures

- **The number of colliding flows from the ceiling.** A low ceiling seemed to need hundreds of flows. In a deep queue, loss and delay set the
  ceiling instead, and false alarms on 180 unsampled copies rose from 1 to 24.
- **Ruling out the nearest known queue delay too.** In 20 runs, false alarms fell from 16 to 10, and 6 of 61 named faults were lost, all one-way loss.
- **`UnknownCause` on links with slow parallel links** removed none of the 8 false alarms above.
- **A ratio for each flow in the bound on a margin.** Its positive part accumulated 3 to 10 nats of noise a window. One ratio for each channel does not.
- **Limiting every window's margin beside another cause** lost a flapping link with 700 nats. It now applies to small gains only.

## Ablations

Constants were set to neutral values in groups, on 142 to 144 paired runs of small fabrics, and on 72 with route churn or CRC hashes.

| Group | Result | Decision |
| --- | --- | --- |
| Absorbed rivals, the link that rerouted flows have in common, and separate values for nearly equal thresholds | No loss that we could trace to them | Removed or merged |
| The inherited score, the retention slack, the share of a time slot and the reserve for shared flows, in one group with the above | 2 marginal faults 40 s later, 1 new false alarm | Kept |
| The rules for opaque hashes under route changes, the factor for uncertain hops, repeated slices and the siblings' noise | 2 false alarms in 72 runs | Kept |
| The minimum of parallel links between regions, in a group of ten | 5 faults over 60 s later | Kept |

`localization` went from 55 to 44 numeric constants. `inference` has 161, since load, sampling and budget rules were added. Half was not reached.

## Results

Seeds from 7,300,000, core links only. The first row is of 7b82bb1, the others of 39dbd14.

| Runs | Clear named | By an alarm | p50, s | Marginal named | False alarms |
| --- | --- | --- | --- | --- | --- |
| `opaque-every-hop`, 40 | 117 of 127 | 115 | 15.3 | 10 of 13 | 0 |
| `faults`, 60 | 186 of 186 | 183 | 12.7 | 35 of 37 | 0 |
| The six `faults-*` cases of `operations`, 24 | 81 of 83 | 81 | 14.5 | 14 of 17 | 0 |
| `fault-behind-wrong-seed`, 10 | 28 of 29 | 26 | 15.0 | 1 of 1 | 2 |

`full-size-events` ran at 436cde3 and at 39dbd14, without a false alarm in 408 events. All 31 and all 29 faults on core links got an alarm, at a median of
16 and 12 s. Four and two faults on host links were missed. Nothing showed only at that size. `elephants` with 64 MB buffers had no false alarm in 300 events.

## Left

- `opaque-every-hop:7100018651` had no false alarm at d081532 and has it again. Its elephants show 23% load, for a reason that we did not find.
- Unsampled bulk copies in shallow buffers equal mild one-way loss, and raised 16 false alarms in 300. Objecting to every one-way ceiling would remove those
  and most mild one-way faults. With a known queue delay, about a tenth of the clear faults of a set rich in latency and reduced rates get only an advisory.
- Most misses behind opaque hashes are a second fault beside a stronger one, whose unreported ACK paths could explain its flows.
- A wrong CRC seed permutes the uplinks instead of mixing them. Both false alarms above are in such runs.
- `simultaneous:2907`: two of four faults between regions get only a `switch` advisory, since all links of their switch are slow.
- Other false alarms: `second-timestamps:2390` (two weak faults below one border link), `slow-services:296578` and one of `wrong-routes:294138`.
  On a core link, `UnknownCause` accepts any fit better than none.
- The wrong order of next hops on all aggregation switches only renames the spines. Export at both rack switches shows nothing of it either, so the caveat stays.
