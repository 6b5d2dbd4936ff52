# states-13: past monitoring omits a muted link just after its rename (open)

**Found by** an independent model testing the states of links and drains.

**How it showed.** For six windows after a rename, the live answer was 165 of 167 links with two `muted_links`. By `time_ms`, five of those windows had 167 and one had 166.

**Cause.** A past mute is derived from the detector's alarm in that window's verdict, and the detector has none for the new id until it has new evidence.

**Why it is open.** No fix was tried. The mutes of each window are not stored, and storing them changes the formats of the state and the archive. Live answers and metrics are right.

**Test.** `PastMonitoringTest.countsAMutedLinkJustAfterItsRename` is expected to fail.
