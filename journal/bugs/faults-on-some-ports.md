# faults-on-some-ports and W64: faults that slow only some ports

**Found** by an independent model that ran the original inputs of changed tests.

**A core link.** Latency on all flows of one port, as in one traffic class, was taken for a service that is slow on many hosts. That cause had been widened for a link on which 3% of the flows
stood out by chance. But a service that slows most of its flows shows on every parallel link. `WideService` now gives way if most flows of the port are slow and the parallel
links are certainly healthy. Links between regions have no comparable ones, and keep the old rule. The test is `CoreLinkCausesTest.findsLatencyOnOnePortOfOneLink`.

**A host link (no fix is possible).** These tests have the same impairment and traffic of the same kind, and expect opposite results:

| Expected failure | Test that forbids an advisory |
| --- | --- |
| `OtherEventsTest.reportsAHostLinkOnWhichTwoServicesSlowTogether` | `UniformSlowdownTest.raisesNothingWhileAPortStaysFast` |
| `DominantPortTest.namesTheLinkIfTheSlowDirectionHasOnlyOnePort` | `UniformSlowdownTest.raisesNothingForASlowServiceThatHasAllFlowsOfOneDirection` |

An advisory after 90 s would pass the second pair, whose runs last 110 and 80 s. It was rejected: duration does not tell a service from a link, so every such service that stays slow would
get the advisory, which is [W69](w69-slow-service-advisory.md). The host and its port are listed under `services`. A host with one port in both directions does get the advisory
(`DominantPortTest.namesTheLinkOfAHostWithOnlyOnePort`).

**One factor during a surge (no bug).** The original input ends 25 s after the onset. In seven variants of direction, lag and size of the surge, the advisory came after 25 or 30 s
(`UniformSlowdownTest.namesTheLinkOfABusyHostThatSlowsDuringASurge`).

`attributesOnePortOnOneOrSeveralParallelLinksToItsService` now has no healthy parallel links. Its former input equalled that of `findsLatencyOnOnePortOfOneLink`, with the opposite expectation.

**Cost.** Not measured.
