# relay-5: with one packet report in each datagram, a lossy link got no alarm

Found by an independent model testing the relay.

**Symptom.** With 30% UDP traffic and one element 315 report in each datagram, 3% loss raised only an advisory, and `doctor` reported `missing_fields` for every switch.

**Cause.** A message was recognized as one of packet reports by its TCP details. A UDP report alone in its message was read as a flow record without times, which makes the
switch's load unknown.

**Fix.** The decoder gives the field of the sample details a width in every message with a packet report. The format always allowed any sufficient width, so it has no new
version. Messages of earlier relays keep the bug until the relay is upgraded.

**Test.** `MixedRecordsTest.readsAUdpPacketReportThatIsAloneInItsMessageAsASample`, and the property beside it.

**Cost.** 33 bits for each row of a message that has only reports without TCP.
