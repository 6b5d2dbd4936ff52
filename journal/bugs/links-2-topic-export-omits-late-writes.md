# links-2: `export-skipped` of a topic omitted records that were written late

**Found by** an independent model testing the connectors with a real broker.

**How it showed.** With an inlet that stalled for 40 s, or wrote 20 s late, the file had 135,120 and 128,610 of 144,000 records.

**Cause.** `TopicExport` ordered the datagrams with the connector's bounded `PartitionMerger`, and stopped at the first watermark past the period.

**Fix.** `DatagramSorter` sorts them in a temporary file, so the order of writing does not matter. `PeriodEndDetector` ends a partition after 900 ascending
seconds without a datagram of the period. The export also passes on the decoder's warnings, which it used to drop.

**Cost.** The command reads 15 minutes more of the topic, and needs disk space for the compressed datagrams of the period and the 15 minutes before it.

**Test.** `TopicExportTest.exportsRecordsThatWereWrittenAfterMegabytesOfLaterOnes`.
