# W50: drained and idle switches counted as lost

Found by independent models testing exporters and verdicts. With 4 of 40 sFlow racks idle, or one aggregation switch drained, every window was incomplete and no link could get an alarm.

Cause: only the inventory and a timeout of a day could end a silence.

Fix: a message without records that continues the sequence numbers of a stream of flow records proves that its source is idle. Such a stream is now remembered as long as its
exporter, since templates may be 30 minutes apart. A switch that was on a path between hosts and no longer is counts as idle too (`TransitSearch`). Two local tests failed
first, for a routed ingress link and for routed links to two neighbors: a drained switch keeps its own routes, and only the racks' routes change.

Cost: a search of the routes for each switch without hosts that sent nothing in a window's last second. Its time was not measured on a large fabric.

Still open: a rack that becomes idle counts as lost until its next template, and with NetFlow v5 until the timeout. Its messages and routes are those of a rack whose export is lost
(`CoverageStatusTest.doesNotCountIdleRacksBeforeTheirNextTemplate`). Other switches' records toward its hosts could tell them apart, which is untried.

Tests: `CoverageStatusTest.takesConsecutiveNumbersAsProofOfAnIdleExporter` and `expectsRecordsFromASpineOnlyWhileItIsRouted`.
