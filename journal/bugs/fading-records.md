# fading-records: records that faded never counted as stopped

**Found by** a model that built the monitoring status. After a fade of 20 minutes a link without any record counted as monitored, and later had a routine cause.

**Cause.** A stop had to be significant within one window, against a baseline that had followed the records down.

**Fix.** The checkpoint marks each direction whose baseline was ever high enough for that. Such a direction is stopped once the records expected since its last one
reach the same limit, or once it has none in a window and too few to be covered. A link between switches needs that of its whole group.

**Failed and rejected.** The second condition alone left the link monitored for minutes after its last record. A tenth of the highest baseline would report a quiet night.
Links that were never busy are left out, because their pauses are ordinary.

**Cost.** Section `stopped_links` has version 2, with one more bit for each direction; version 1 is read. A host that is wound down slowly is now listed like one that stops at once.

**Test.** `UnmonitoredLinksTest.reportsRecordsThatFadeAsStopped`.
