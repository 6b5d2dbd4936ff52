# An incast of the other racks makes windows incomplete beside silent racks

**Found by** an independent model testing the [fix for a lost rack that sends an incast](lost-rack-that-sends-an-incast.md), which caused it where only senders export flows.

**Symptom.** Three of 32 racks are silent and have no part in an incast that the others send. All 14 windows of the incast have 99% of their records and a coverage of 92% to 94%, so a loss fault on another rack's uplink gets no alarm.

**Cause.** `RackSurge` keeps the rise of the median peer in the forecast of a silent rack, although the other racks' records of its hosts do not rise.

**No fix exists where only senders export.** Silent racks that do send the incast give the same input. Without that floor, their 14 windows with 92% of the records are published as `complete`.
The floor stays: it applies only when most racks have risen, so a silent one probably has too, and its error is published as `incomplete`, while the opposite error is invisible.

**Failed attempt where both ends export.** The floor was dropped if the remote records of nine tenths of the delivering racks followed their own volume. That passed a unit test, but changed the number of windows with a wrong status
in none of six `analyze` runs with ACK records. The build before the floor has as many in the three affected runs (3, 12 and 13 of 26). The probable reason is the sample of 64 records of the incast's target, which has about two of each sender. The attempt was not kept.

**Still open** (`silent-rack-beside-incast`). A larger sample of remote records, or its sum over several windows, was not tried.

**Test.** The expected failure `CoverageStatusTest.doesNotCountAnIncastThatOnlyThePeersOfLostRacksSend`.
