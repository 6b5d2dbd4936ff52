# Faults under packet sampling

2027-01-08. The design is in [packet-sampling.md](../../docs/internals/packet-sampling.md).

## The problem

The attributing detector named 25 of 98 clear faults on host links with packet sampling. It took a record for a whole flow of k times N packets.
"One factor on all flows" reuses the healthy distribution, which already has the sampling's spread, so a slow host beat every fault by
up to 300 nats. Separately, 2 of 51 full blackholes on core links were named: their flows leave no records.

## Gains

14 calibration runs, with 16 faults and 23 look-alike events on the hosts of each. The middle rows replay saved samples of those runs, one or two for each
link, on a detector that others were changing too.

| State | Clear loss with an alarm | Clear latency | Clear flapping | False alarms |
| --- | --- | --- | --- | --- |
| Before, whole runs | 6/57 | 7/23 | 4/10 | 7 in 322 events |
| Replay, old model | 2/55 | 3/23 | 0/9 | 0 |
| The span's distribution | 1/55 | 10/23 | 2/9 | 1 |
| With the ceiling by distance, and the priors on waits and timeouts | 19/55 | 16/23 | 5/9 | 0 |
| After, whole runs (2fbe998) | 22/57 | 17/23 | 8/10 | 0 in 322 events |
| With later changes to all sampling modes (b9e25a8) | 29/57 | 16/23 | 7/10 | 1, a shaper |

- In all, 55 of the 98 were named at 2fbe998, and 60 at b9e25a8. Advisories on starved or slow hosts fell from 122 to 35.
- The ceiling by distance also helps flow sampling. In a replay of the hardest cases, clear loss went from 111 to 115 of 139, and false alarms from 21 to 22.
- The limit of 1 s on a service's wait named 2 more of 4 flapping links from an independent generator, and changed nothing in ours.
- Missing traffic names 22 of the 51 blackholes, mostly after 16 to 32 s. 14 of the rest are behind opaque hashes. 92 runs with 1,294 drains, route
  changes and export outages raised no false alarm, but those seeds were also used to fix the failures below. The simulator samples no SYNs, so connection attempts have only a unit test.

## Failures

- **The distance as a parameter of every fit** named 30 of 55, and raised alarms on 7 of 27 hosts with small receive windows, which give the same ceiling.
  It now has to gain evidence by itself, and counts for nothing toward the host.
- **Timeouts as short as the transfers** only fit the spread of a shaper's ceiling, and raised 3 alarms on 54 shapers.
- **Treating long records as censored** lost the evidence of flapping. **A Weibull span** fitted worse than a skewed log-logistic one.
- **Ruling out drains by route changes next to the link** raised 3 false alarms in 1,330 events, after drains of switches in another pod.
- **Probing routes under any hash** raised one false alarm with CRC hashes, probably by polarization. Probes now use the stated hashes.
- **Allowing the routes to lose 30% of the probes**, without a limit on a collapse's age, raised 2 false alarms in 934 events.

## Left open

- Other seeds at 82df961 had 3 false alarms in 1,482 events, none from missing traffic, which named 19 of 44 core blackholes.
- Two were bulk transfers on core links: a fit of blocking ruled out unexported load. Between sampled packets, blocking looks like a queue's timeouts, so
  `UnexportedLoad` should take no evidence from such a fit. With that on b9e25a8 neither recurred. It came too late to be checked for recall, and is not in.
- The third, and one more at b9e25a8, was a starved host taken for loss by distance in both directions. Requiring one direction would probably remove them.
- With timestamps in seconds, mild loss shows only in flows between regions. `second-timestamps:2390` therefore [blamed a healthy border link](../bugs/two-faults-below-a-border-link.md).
- Heavy loss in both directions leaves a load of many times the ceiling, which an aggregate shaper gives only if it is set near the demand. By the
  estimated counts that would still be over ten false alarms a week, so it is an advisory.
- The gaps between single samples would show flapping far better than spans do. They are not in a link's sample.
- With jumbo frames at 1 in 4,096, a host link had 19 records with two samples in 110 s. Even the oracle misses 5% loss there.
