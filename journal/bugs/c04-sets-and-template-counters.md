# detector C4: unusual sequence numbers lowered coverage without any loss

Found by a model that tested exporter variants.

**Symptom.** NetFlow v9 numbers that count sets gave a coverage of 0.81. With one counter for each template it fell to 0.25 in the test below. Either stops all alarms.

**Cause.** Each step beyond one message was a gap, and a stream had one position.

**Fix.** The analyzer cannot tell a datagram of two sets from a lost one, so the sender, which sees the sets, learns the numbering and states it in the message's sequence increment.
The steps must follow the number of sets as it changes: each of two relays behind a load balancer also sees steps of 2. A stream remembers the positions that it has left by a step back
in number or time, and a run continues the nearest one.

A first version took numbers that count records for sets, where many sets had one record, and coverage fell to 0.14, as an independent model showed. A step that equals a number of records is now no evidence, and other steps count against sets.

**Rejected.** Always stating the number of sets would change the bytes, and so the digests, of conforming exporters' messages.

**Cost.** Version 4 of the section `streams`. With several counters, more of a real loss lies after a counter's last message: at 20% loss coverage was 2.3 points too high, and about 3.5 before.

**Tests.** `SequenceVariantsTest.followsNumbersThatCountSets` and `followsOneCounterForEachTemplate`; `ExporterVariantsTest.statesTheSetCountAsIncrementOnlyIfTheNumbersFollowIt`.
`Netflow9CoverageTest` follows datagrams through the decoder and the step. With two counters and 10% loss on 50 exporters, one of its windows is 2.5 points too high, which [a later fix](c04-loss-with-template-counters.md) corrects.
