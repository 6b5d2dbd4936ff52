# W67: other missed faults (open)

Found by an independent model with its own workloads: 411 of 430 clear faults and 40 of 50 marginal ones were named. Those workloads are not available, so the misses of `operations` were read instead.

## Fixed

- **A busy host link that flaps every 20 s was never named** (`faults-on-one-port:503122`). Its longest interruption is no evidence. The other flows were healthy, and so refuted no queue; the link's ordinary
  rise in load then made it "congested", which discards the evidence after two quiet windows. So every outage was the first. Congestion is now judged on all flows if those beside the interruption show no
  harm. That fault is named after 31 s. The test is `CausesTest.takesTheFirstOutageOfABusyLinkForNoCongestion`.
- **A fault beside a scan or a closed port.** The unanswered attempts took the fit, as blocking, and a filter explained them. The link is now tried again on the answered flows. On recorded
  episodes that names 3 more of 20 loss and latency faults, with no alarm in about 1,050 episodes of other events. The test is `CausesTest.findsLossBesideAScan`.
- A flapping link is no longer reported as congested when congestion is ruled out.
- Faults on host links whose shape fits no model now get an advisory ([W64](w64-uniform-slowdown.md)). Of 20 flapping links in a simple generator, 11 had an alarm and 9 nothing; those 9 have an advisory.
- **Outages of under a second, in overlays and pools.** Clock errors blur their gaps, so filters or slow services won, and the link got nothing. If the host answers late both at a handshake's
  retransmission and at other times, it now gets the advisory. That names 3 of 5 such recorded faults, and none of 559 recorded episodes of other events with blocked flows. The test is `ShortOutagesTest`.

**Tried and left out.** A busy link's sample of 1,280 flows covers 30 s, so the evidence of rare slow flows stops growing (`BusyHostTest`). Sampling fewer healthy flows after 30 s passed that test,
and gave four more faults of 18 paired runs an alarm, but lost the advisory of `spread-fault:9440070256`. On host links alone it also passes that test. In 12 fresh paired runs with 96 faults on host links, half of them blackholes of 1% to 10%, and 660 other events, it named 18 faults instead of 17, with as many alarms and no false one. That does not justify changing the sample of nearly every suspected host, so it was left out again. Keeping a slowly rising score from expiring named one more fault, and gave two
drifting hosts an advisory.

50 runs of `operations`, `congested-link`, `few-flows`, `through-acks`, `loss` and `latency` from seed 610,000 had 291 clear and marginal faults. At 41da501f, 19 had no new alarm or advisory:

| Count | Cause |
| --- | --- |
| 7 | The link's load had risen, mostly to between 20 and 60%, and congestion was not ruled out |
| 6 | A core link's evidence stayed near or below the threshold |
| 2 | Rare slow flows of a busy host |
| 2 | An advisory for an earlier event on the link was still open, which `evaluate` does not count |
| 2 | Slow services fitted better: short outages in an overlay, and a ceiling on few flows |

## Open

| Miss | What the recorded episodes show | Next step |
| --- | --- | --- |
| Mild faults beside a scan or a closed port | The attempts take most of the sample, and resets on open connections stay in it | Sample unanswered attempts at a rate of their own |
| A fault on a link with an incast | Congestion is not ruled out | Nothing tried |
| Flapping in an overlay (`faults-in-overlay:503004`) | Tunneled records show few stalls: 90 nats in 100 s, and several causes stay within 2 nats of the fault | Its arrivals rise 2.4 times in both directions, which may be evidence |
| Loss of 1 to 2% in one direction of a host link | A ceiling with too few timeouts to beat a queue; an advisory | Nothing tried |
| Many faults with one onset | They hide each other | Nothing tried |
| A blackhole of a quarter of a host's connections, amid pooled and tunneled traffic | Not reproduced: with four models of what such flows export, 23 of 24 got an alarm, in d35e9d7 too | Needs the workload |

The expected failure is `evaluation/scenarios/regressions/same-onset.yaml`.

## Cost

Not measured.
