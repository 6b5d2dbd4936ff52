# W68: false alarms (open)

An independent model collected four seeds that had been left out of CI, each with one false alarm. The rate is about 227 a week.

## Method

A patched `Assessor` wrote each suspect, its flows and their peer groups' distributions to a file, and one line with all log odds. Repeating attribution on selected episodes then takes seconds. The recorder
was throwaway code. A link's index in the topology is not the number in its id.

## Fixed

| Run | Cause | Fix | Test |
| --- | --- | --- | --- |
| `opaque-every-hop:7100018651` | Elephants behind an opaque hash counted evenly on all their possible links, so the full link showed 23% load. They were too slow to count as bulk transfers, whose worst case is assumed | A large record's load goes to the link that later switches report, as its slowness already did | `regressions/reported-load.yaml` |
| `slow-services:296578` | A service was slow in one pod, and one link between regions stood out by chance: 3% of its flows, on one port. `WideService` was considered only if parallel links were slow too | It is considered on any core link on which most flows stay fast | `CoreLinkCausesTest.attributesOnePortOnOneOrSeveralParallelLinksToItsService` |
| `wrong-routes:294138` | No wrong route: an incast had 44 times the link's usual flows, and lost packets in its queue elsewhere. `SurgeFlows` allowed only a delay or a ceiling | It allows loss too, if parallel links are slow | `CoreLinkCausesTest.findsLossDuringASurgeOnParallelLinksOnlyIfOtherPortsHaveIt` |
| [Packet sampling](../decisions/packet-sampling.md) | The timeouts at the start of a bulk transfer fitted blocking, which ruled out unexported load | Under packet sampling, blocking on a core link waits for one active timeout, which delays such blackholes by as much | `PacketSamplingTest.waitsForLongFlowsOnACoreLinkAlthoughItsFlowsSeemBlocked` |
| A changed idle timeout | The grid of waits has steps of 1.6, and that of timeouts 1.41. A constant wait between two steps fitted loss better, by an amount that grew with the sample | `ConnectionOverhead` fits its wait in steps of 1.17 | `BlockingCausesTest.attributesAnyIdleTimeoutInAnOverlayToTheHost` |
| The same, without TCP flags | The share of new connections was taken from the outliers. Once peer groups had learned the wait, it was too low | The share is estimated again from the flows that support the fit | `BlockingCausesTest.attributesAnIdleTimeoutToTheHostAlthoughFewOfItsFlowsAreOutliers` |
| One bulk flow in a deep buffer | It leaves the other flows a window of over 1 MB, which counted as latency although only one direction had that ceiling | Latency does not win if one direction's ceiling fits better than a common one | `HostLinkDelayTest.raisesNoAlarmForOneBulkFlowThatLeavesALargeWindowInItsDirection` |

The wider `WideService` lost none of 77 recorded alarms for faults of core links.

The last three rows were measured before and after, on `cloud` fabrics of 240 or 480 hosts, with fresh seeds:

| Runs | False alarms | Faults of host links inside the promise with an alarm | Their median time |
| --- | --- | --- | --- |
| 10, half in an overlay: 140 idle timeouts, beside loss and latency | From 11 to 2 | 37 of 46 in both | From 30.4 to 33.7 s |
| 20: 80 bulk copies of one to three flows before any queue is known, beside latency | From 18 to 16 | 143 of 152 in both | 26.4 s in both |

The remaining copies are the expected failure `HostLinkDelayTest.raisesNoAlarmForAnUnsampledBulkCopyBeforeTheQueueDelayIsKnown`.

## Paired with the release

```
waveline evaluate week:9300000428 faults-among-operations faults-on-operations faults-on-pools mixed packet-4096 some-opaque \
    --seeds 4 --first-seed 9300002 --no-oracle
```

| Fresh seeds, no port counters | d35e9d7 | With the fixes of W64 to W69, and of other bugs |
| --- | --- | --- |
| Of 150 faults inside the promise: an alarm | 97, median 17.4 s | The same 97, median 17.6 s |
| Only an advisory | 26 | 28 |
| Nothing | 27 | 25 |
| False alarms in 1,387 events | 0 | 0 |
| Advisories on those events | 78 | 94 |

Starved hosts went from 3 advisories to 15, and live migrations from 2 to 7. `week:9300001428` was started too, and is left out: it took d35e9d7 34 minutes, and the new build was stopped
before its end. d35e9d7 had 2 false alarms in its 1,296 events, both from bulk copies on core links, which no fix here addresses. So few events cannot show a change in the rate of false alarms.

`slow-services:296578` and `wrong-routes:294138` take several CPU-minutes each, so CI has only the unit tests of their causes.

## Open

[Host links](w68-host-links.md) has the later work on pauses, incasts, filters and policers.

| Cause | What the recorded episodes show | Next step |
| --- | --- | --- |
| Bulk copies on core links | The queue's delay was not yet known, or below 0.15 ms, or the fit took both directions with a share of 75% | [Half of them are gone](shallow-core-queues.md) |
| A bulk copy on a host link, by waiting | Waiting gave 5 of the 11 nats, and the prior against a large window 6. That prior ignores the buffer's size, although a window is about the buffer over the number of flows | In six further cases, waiting won after 21 to 40 s, and the queue became known or showed a ceiling within 45 to 90 s. Their own evidence, 2.8 to 6.2 nats, is within that of 25 latency faults, 1.0 to 10.4. Without both, most latency on host links is an advisory; see [W66](w66-latency-near-queue-delay.md) |
| An incast with 8% loss and timeouts of 26 ms | Its sampled load was 26%, and the queue's fit jumped by 18 nats between two windows | The rival's search is unstable beside `TIMEOUT_CEILING` |
| Elephants, 174 s after their start | Congestion had won for 160 s. Then the fit changed to an intermittent delay in both directions; the reason was not found | Nothing tried |
