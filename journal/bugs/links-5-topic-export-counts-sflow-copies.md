# links-5: a topic's export counted the sFlow copies of an inlet with a wrong clock

**Found by** an independent model testing the connectors with a real broker.

**How it showed.** A second inlet, 30 s behind or ahead, wrote a copy of every datagram. 6 of 12 windows had 40 sFlow records instead of 20.

**Cause.** sFlow is exported at its inlet's time. The originals were outside the period, so `analyze` could not recognize the copies.

**Fix.** `SflowCopyFilter` keeps one copy of each datagram that the export reads: the earliest that is not behind the export times in its partition.

**What remains undecided.** In a topic with only sFlow, a right clock beside a slow one writes the same records as a fast clock beside a right one. Each datagram counts once, at the earlier time.

**Cost.** sFlow passes through a second temporary file.

**Tests.** `TopicExportTest.omitsTheSflowCopiesOfAFastInlet` and `omitsTheSflowCopiesOfAnInletThatIsBehindTheExportTimes`.
