# alarms-4: a partial blackhole on an uplink in maintenance raised an alarm on the other uplink

**Found by** an independent model testing the fixes of alarms.

**How it showed.** Behind opaque hashes, a rack's uplink in maintenance blocked 30% of its downward flows. The rack's healthy other uplink got an alarm after 35 to 65 s, in four of seven seeds. Analysis version 13 has the same alarms.

**Cause and fix.** Both are those of [maintained-ack-rate](maintained-ack-rate.md). The flows whose data takes the healthy uplink lose their ACKs on the one in maintenance, whose ACK rate was limited by a data rate that lacks the excluded flows.
With that fix reverted, five of five runs have the alarm. No further change was needed.

| Runs with the fix, of 115 or 120 s | Result |
| --- | --- |
| The reported scenario: the four failing seeds and eight others | Nothing is published |
| 24 blackholes of 10% to 60% of the flows on the link in maintenance, in either or both directions | Nothing is published |
| 24 blackholes, losses and flaps on the other uplink | Each has its alarm within 30 s, and no other link has one |
| 10 random faults on the link in maintenance, with random exports and 2 or 4 planes | Nothing is published |
| 10 such faults on a link beside it | Six have an alarm. Without the maintenance, the other four get only a `link_set` that contains the link in maintenance |
| 10 such faults on both links | Five have an alarm on the link outside the maintenance, and five have nothing; see [closing-4](closing-4-maintained-uplink-hides-fault.md) |

The nine runs without an alarm in the last two rows have none with the fix reverted either.

**Test.** `PlannedWorkTest.uplinkInMaintenanceBehindOpaqueHashesExplainsOnlyItsOwnBlackhole`.
