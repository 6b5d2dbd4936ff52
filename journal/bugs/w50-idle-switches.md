# W50: drained and idle switches counted as lost

Found by independent models testing exporters and verdicts. With 4 of 40 sFlow racks idle, or one aggregation switch drained, every window was incomplete and no link could get an alarm.

Cause: only the inventory and a timeout of a day could end a silence.

Fix: a message without records that continues the sequence numbers of a stream of flow records proves that its source is idle. Such a stream is now remembered as long as its
exporter, since templates may be 30 minutes apart. A switch that was on a path between hosts and no longer is counts as idle too (`TransitSearch`). Two local tests failed
first, for a routed ingress link and for routed links to two neighbors: a drained switch keeps its own routes, and only the racks' routes change.

Cost: a search of the routes for each switch without hosts that sent nothing in a window's last second. Its time was not measured on a large fabric.

A rack that became idle still counted as lost until its next template, and with NetFlow v5 for a day. An export that was lost while idle was noticed only after two template
intervals. Other switches' records tell both: each worker samples 64 records of each domain and counts them by the racks of their ends (`RemoteRecords`, `IdleRacks`).

- No such record can also mean that their exporters are lost too, as in a region with local traffic. `RackTraffic` therefore requires a witness that still delivers.
- The first version sampled a window's last records. The simulator emits those of an incast last, so lost racks passed for idle: 0.917 for 0.655 in
  `events-with-partial-data:9400002281`. The sample is now spread over the window, and counts only if it has the flows of the working racks.
- An independent model testing this fix ended a lost pod's flows to other pods, which made it idle (0.968 for 0.75). A rack whose flows outlast its export now loses its
  witnesses (`countsLostRacksAfterTheirFlowsToOtherRacksEnd`).

That costs two address lookups for each sampled record, and up to 45 bytes of checkpoint for each rack. The window in which a rack becomes idle still counts its silence as loss.

Tests: `CoverageStatusTest.takesConsecutiveNumbersAsProofOfAnIdleExporter`, `doesNotCountIdleRacksBeforeTheirNextTemplate`, `countsTheLossOfARegionWhoseTrafficIsLocal`,
`countsLostRacksWhileAnIncastFillsTheSample` and `expectsRecordsFromASpineOnlyWhileItIsRouted`; `IdleRackTest`.
