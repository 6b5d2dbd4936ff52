# W13: a relay whose clock was behind deleted valid spooled messages

Found by an independent model testing the relay.

**Symptom.** Restarted after an outage with a clock 50 s behind, a relay discarded 27,040 of 59,080 records as `clock_offset`.

**Cause.** A chunk ahead of the present clock was discarded unless the published windows refuted that clock.

**Fix.** The chunk must also be ahead of a node's clock, which Identity carries. Both clocks can be one machine's, so the relay further
waits until its clock has admitted a message of the same kind, or has reached the chunk.

**Cost.** A misdated spool stays until an exporter is heard. With sFlow alone and both clocks behind, nothing shows which time is right.

**Test.** `ForwarderTest.deliversTheSpoolAlthoughTheClockIsBehind`.
