# Tracing behind opaque hashes

## Problem

When a switch's hash is unknown, a flow's evidence is spread over its possible links. A whole fabric
may be opaque: a flow then has on the order of 100 possible links, at millions of flows a second.

## Options

| Option | Result |
| --- | --- |
| Enumerate the paths of each flow | Exact, and uses known hashes further on, but allocates for each link. Kept as `Tracer.traceFlow`, for single flows |
| Intern a path set for each switch and destination rack | Not built: 22,000 x 22,000 pairs, so most flows would miss |
| Intern each hop: a frontier of switches, a bundle of links, the next frontier | 46,212 bundles for the whole benchmark fabric. Chosen |

A path is then as long as an exact one, and the caller counts by bundle and expands once a window.
The cost in accuracy is that a known hash behind an opaque one is treated as uniform.

## Speed

All switches opaque, data and ACK path, median of 7 rounds of 4M flows, building the automaton anew in
each round. The machine was shared, at load 12 and 17.

| Version | No changes | 100 link events a minute |
| --- | --- | --- |
| Frontier objects, walked one flow at a time (ada800e) | 1,081 ns | 1,952 ns |
| Frontiers as extra nodes of the flat tables (bb256c6) | 272 ns | 672 ns |

The first version had six dependent loads a hop. The second reuses the staged loops, and it also
removed the separate walker. The largest remaining part is building steps, which each window repeats.

## A failure: mixing versions makes loops

For a span that covers a route change, the first design averaged each switch's old and new groups.
All small tests passed, and the benchmark with link events exhausted a heap of 2.8 GB. Our reading: when
a rack uplink fails, its aggregation switch reverses direction for that rack; mixed with the other racks'
old routes, probability circulates until the hop limit and creates a new frontier at each step.
Now versions that share no member make the flow ambiguous, and only groups that shrink or grow are
averaged. The frontier cache also got a bound, because a real routing loop would do the same.

Using only the routes at the start or the end of the span also avoids loops. It was rejected because
it omits a link that was just drained or just returned, and blames that link's outliers on its siblings.

## Telling opaque siblings apart

Figures are named faults among those that hurt 50 flows, on tuning seeds. Other parts of the detector changed between the first two columns.

| Case | 6af825f | Exclusive margins, no masking, ACK bound (0db4906) | Joint fit (9867b40) |
| --- | --- | --- | --- |
| `some-opaque`, 20 runs | 72 of 92, no false alarm | 78, 2 false alarms | 80, 1 false alarm |
| `all-opaque`, 14 runs | 30 of 62, 5 false alarms | 30, none | 32, none |
| `opaque-every-hop`, 24 runs | 86 of 108, 7 false alarms | 91, none | 3 more in the 5 runs repeated |

Of the 30 faults that `all-opaque` still misses, 27 were published in a suspect set. In the runs that we read, the links of the set had
identical counts: with only the first switch exporting, nothing tells a pod's links to one plane of spines apart.

- **Each channel was fitted by itself**, and a link's gain was that of its best two. An uncertain channel contains every slow flow, so it
  always was the best, and it is the same for all siblings. The certain channel, which held three times the siblings' outliers, never
  counted. Rivals are now compared by a fit in which each flow counts once. The separate fit stays for everything else, since the tests
  for congestion compare its data and ACK rates.
- **A margin that came from bookkeeping.** The shared gain was measured before an exchange of causes and the total gain after it. The
  difference grew to 12% and raised an alarm on a sibling. The margin itself is now stored.
- **Route changes bias the weights.** A slow flow lasts longer, so its span more often includes a link that was just withdrawn, while the
  normal flows' spans do not. The links next to the withdrawn one then have slow flows without exposure. Discarding such flows was tried and
  moved the false alarm 10 s earlier, because that removes slow flows from the other links instead. No margin counts while 5% of the slow
  flows may cross a withdrawn link.
- **A polarized hash is not uniform.** With CRC hashes, a faulty spine link carried half of the flows of a few racks and none of the others',
  and those racks' uplinks fitted better: 3 false alarms in one of 32 runs of `opaque-every-hop`. Comparing the reported hops of deep and mild
  outliers needs no uniformity, and named the right link. One false alarm remains in that run, from ACK paths, which nobody reports.

Not built: applying known hashes behind an opaque one to outliers, and narrowing paths by ingress interfaces.

The last false alarm of `some-opaque` was an uplink whose stalled flows all belonged to one host with a partial blackhole. That host's link was
not on the watchlist, and so was no rival; we did not find out why the screen passed it. Such a host now ties the window. Nothing else changed
in 12 runs of `few-flows`.

With all of these (5f9a3d8), the same runs name 81 of 92, 33 of 62 and 95 of 108 faults, without a false alarm. In `opaque-every-hop`, 12
faults take over 30 s, against 3 at 6af825f.

## Locating by exclusion

The margins above were tuned against the errors of an even hash, and a link that the screen had not passed was no rival. On real TCP that
named a healthy spine link. The rules in docs/internals/localization.md replace them. Clear faults in 16 calibration runs of each case
(`--first-seed 100`), as alarms + advisories:

| Version | `all-opaque`, 68 | `some-opaque`, 58 | `opaque-every-hop`, 64 | False alarms | Largest set |
| --- | --- | --- | --- | --- | --- |
| 236a423 | 26 | 50 | 61 | 5 | |
| Advisories alone | 26 + 37 | 50 + 8 | 61 + 1 | 5 | 16 |
| Exclusive evidence, rivals from the routes, reports for all parallel links | 22 + 42 | 50 + 8 | 63 | 5 | 88 |
| Whole IPv6 addresses in the flow hash, reported exposures, flows that left a blackhole | 21 + 43 | 50 + 8 | 63 | 0 | 126 |
| Exclusive evidence times the multiplicity, which we had forgotten | 21 + 42 | | | 0 | 16 |
| Attribution by likelihood | 20 + 41 | 50 + 8 | 59 + 5 | 3 | 17 |
| Other causes' outliers left out of the sample, bulk load bounded, no opaque margin | 20 + 43 | 51 + 6 | 60 + 4 | 0 | 16 |

- **Reports turn a hash collision into a false alarm.** The flow hash ignored the upper half of IPv6 addresses, and a colliding report excluded
  the faulty link. We first blamed the mixing function; a stronger one changed nothing.
- **A faulty sibling's timeouts are in every sample**, through ACK paths, and made congestion look like flapping.
- **Long records counted in full on every possible link**, so a blackhole nearby made a latency fault look congested.
- **Exposure from mild outliers alone** was replaced by counts of the reporting records, in the hope of naming more faults under 1:4,096
  packet sampling. It named no more.
- **Ignoring all flows whose ACKs may cross a rival that most slow flows cross** did not remove the false alarm it was meant for, and was dropped.

The first 60 runs on other seeds (`--first-seed 7100000`, 46626fd) had 3 false alarms. One was the withdrawn-link bias of the section above,
which we had wrongly thought that exclusive evidence made impossible; it is fixed. Two remain: `opaque-every-hop:7100010651` names a rack
uplink for mild latency on the spine link above it, for a reason that we did not find, and `opaque-every-hop:7100018651` names a link with
elephants. Then, on fresh seeds (`--seeds 20 --first-seed 7200000`, 47c2e62), with no false alarm and 3 advisories on links without a fault:

| Case | Clear faults named | By an alarm | p50, s |
| --- | --- | --- | --- |
| `all-opaque` | 66 of 69 | 27 | 21.7 |
| `some-opaque` | 77 of 78 | 62 | 15.4 |
| `opaque-every-hop` | 72 of 77 | 65 | 16.0 |

Left: the switches behind a blackhole export nothing, which would tell its link from the next ones, but a missing report is not used. A second
fault under a stronger one is often explained away by the factor of 1.7 for uncertain hops. The screen does not see reported hops. [core-links.md](core-links.md) continues this.
