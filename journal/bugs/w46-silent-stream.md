# W46: the loss of one of a switch's streams was not counted

Found by an independent model testing verdicts. With one of two domains lost on every switch, coverage was 1.0 with half of the records, and congested
healthy links got alarms.

Cause: silence was modelled for each address, and a stream without messages has no gap.

Fix: the unit of silence is a `Source`. Streams that carry records at the same time for three windows get one each (`SourceAssignment`). A model for
every stream was rejected on paper: each reboot or proxy that changes the source port would leave a stream that counts as lost for a day. A new stream
therefore continues the source of one that has ended.

The tests of reboots also showed that a new sFlow stream that starts at number 0 was taken for delayed datagrams, so that its second window lacked as many
records as its first had (0.92 for 1.0). Only a run that ends before the next expected number is now skipped.

A stream that was lost as all traffic rose by its volume passed for a failover. `MovedTraffic` now divides by the median rise of the exporters without a stopped stream
(`countsAStreamThatIsLostWhileTheTrafficDoubles`, `doesNotCountAFailoverAtTheStartOfASurge`). A rise of that one exporter alone gives the messages of a failover.
An independent model showed the converse, a failover while other racks double. The median is therefore of one region and tier; within that, loss is assumed.

Cost: about 30 bytes of checkpoint for each further source. Sections `streams` 3 and `exporter_activity` 2 migrate the earlier ones. An export that is turned off
for good beside another one now lowers coverage, as a silent switch does.

Tests: `CoverageStatusTest.countsTheLossOfOneOfTwoStreams`, `doesNotCountStreamsThatARebootReplaced` and `holdsForHoursOfRandomEvents`.
