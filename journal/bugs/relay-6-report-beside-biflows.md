# relay-6: one valid IPFIX message failed its whole window

Found by an independent model testing the relay.

**Symptom.** A message had an element 315 report and 16 biflows. Its window was published with `failure`, no switch's records counted, and `analyze` exited with an
`ArrayIndexOutOfBoundsException`.

**Cause.** A message with sample details was joined as a whole, including its flow records and reverse rows. The joiner writes 32 rows to a message. A last group of only
reverse rows had a record count of 0, so its rows were not written, and the reader ran past the message.

**Fix.** `PacketReports` splits such a message. Only records of one packet are joined, and the flow records go to the scan unchanged. The same mistake dropped the message's
undecoded bytes, so its switch's load was not marked unknown. A joined record is never a reverse row, because another sender can put that flag on any row.

**Rejected.** A flag for each report would be exact for flow records of one packet too. Stored messages lack it, so the rule by packet count is needed anyway. Joining a
flow record of one packet only coarsens its time.

**Test.** `MixedRecordsTest` draws every kind of record, and requires the same diagnostics from one message as from a message for each record.

**Cost.** A message with packet reports is unpacked once more. That was not measured.
