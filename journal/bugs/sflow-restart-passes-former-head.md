# sFlow counted twice when a restarted agent passed its former highest number

Found by an independent model testing the fixes of W4 and W5. With the datagram at the former head lost and one relay of a pair paused for 20 s, 11,651 of 11,644 records were counted.

Cause: the next number was nearer to the former epoch's head, and joined that epoch. The epoch's last reused number then made delayed copies near it look like a restart.

Fix: among near epochs, an active one goes before an idle one. A reused number is evidence only while a later epoch is as active as its own, which covers longer outages. Cost: none known.

Test: `SflowStreamTest.countsNoCopyWhenARestartedAgentPassesItsFormerHeadInAnOutage`.
