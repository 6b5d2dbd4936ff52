# W69: one slow service got a `host_or_link` advisory

Found by an independent model with its own generator: 53 advisories in 80 events. That generator is not available. Of five simple traffic models written to reproduce it, one did
(11 of 12): each host serves one port, and only responses are exported.

## Cause

The service then has all flows that the host sends, and the fast ports are all in the other direction. A ceiling of that direction selects the same flows. The service fitted better by
about 11 nats, but had to win by 2% of the evidence to displace a ceiling.

## Fix

`SlowPort`: if the fault has no evidence outside one port, the other ports would have shown that port's harm and did not, and a factor or a wait on all flows of the port fits better
than the fault, the port is reported as a slow service, without an advisory.

## What failed

- **Any share of the port's flows.** It also took mild loss, and a factor on a hash of the flows, for the service. The service must now slow all flows of its port.
- **The other ports of both directions together.** If a fault slowed one direction, and one port had 98% of its flows, the fast flows of the other direction outweighed the few slow ones
  of other ports, and the fault got nothing. Each direction is now tested too (`DominantPortTest`).

## What stays ambiguous

In that traffic model, these pairs have the same records:

| Fault of the upward direction | Everyday event | Result |
| --- | --- | --- |
| One factor | The service is slower by that factor | A slow service. The fault is not named; d35e9d7 gave both an advisory |
| A ceiling | The service is limited to that rate | An advisory |

Nothing else separates the first pair. The port's flows on other links stay fast in both cases, since one instance of a service can be slow alone, and the host never had
other ports in that direction. An advisory for both would undo this fix. Slow services are estimated at 50,000 a week and all link faults at 200, and loss, latency and ceilings of that
direction have other shapes. The expected failure is `DominantPortTest.namesTheLinkIfTheSlowDirectionHasOnlyOnePort`.

## Cost

The first fault of that table is no longer named. Speed was not measured.

## Test

`UniformSlowdownTest.raisesNothingForASlowServiceThatHasAllFlowsOfOneDirection`.
