# Congestion ended the correction of an understated sampling interval

**Found by** an independent model testing the [fix for mixed sampling modes](mixed-sampling-modes.md), which caused it. No release has it.

**Symptom.** Two racks stated an interval of 1 instead of 16 (flows), or 100 instead of 1,000 (packets). Elephant flows on their uplinks raised false alarms and advisories.

**Cause.** `IntervalCheck` applied its octet limit also to an existing correction. Elephants raise a rack's octets and not its flows, so the factor returned to 1, and a full link seemed idle.

**Fix.** The limit does not apply to an existing correction, unless the peers sample packets and either the rack samples flows or its corrected load exceeds 150%.
In 8 simulated runs with understated intervals and 8 with correct ones, all findings equal those of 245aea60, without an alarm or advisory.

The limit still prevents the start of a correction during congestion. [The next fix](understated-busy-rack.md) keeps that of a rack that samples flows beside peers that sample packets.

**Cost.** Outside the two exceptions, a wrong factor ends only when the flows contradict it, as in 245aea60. Speed: not measured.

**Test.** `IntervalCheckTest.keepsACorrectionDuringCongestion`.
