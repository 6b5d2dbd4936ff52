# sFlow that a relay reported as dropped was counted later

Found by an independent model testing recorded client histories.

**Symptom.** An sFlow relay's clock was 70 s ahead for 30 s. Of 4,800 records that it then reported as `clock_offset`, 4,640 were counted 70 s late.

**Cause.** The relay discarded only its spool's copies. Owners had already accepted the batches, up to 32 windows ahead.

**Fix.** Unless an exporter with a time of day has confirmed its clock, a relay keeps sFlow in the spool for as long as a step could discard it,
that is, while it is over 10 s ahead of the nodes' clocks.

At first the clock that was furthest ahead counted. An independent model showed that for an embedded relay this is its own, so it is now the upper median.

**Cost.** A relay asks its nodes for the time every second. If most of their clocks are behind, sFlow is delayed by as much.

**Test.** `ForwarderTest.holdsSflowBackWhileItIsAheadOfTheClustersClock`, `ClusterBindingTest`.
