# last-1: a short wait in the relay's sockets voted for a backward step

**Found by** an independent model testing the fix of ids-4. The code before history-6 has it too.

**How it showed.** The system clock stepped back by 6 s, and the exporters outvoted it. After a pause of 6.5 s the relay followed it anyway, and refused every record.

**Cause.** A datagram that had waited for 3 to 4 s was admitted, and its export time was nearer to the wrong clock. Each exporter then voted for both clocks, and a tie steps.

**Fix.** A wait can only make an export time look earlier, so a message from a backlog cannot vote for a backward step.

**Cost.** A relay whose sockets are never empty gets no votes for a correct backward step from admitted messages.

**Test.** `IntakeTest.datagramsThatWaitedBrieflyConfirmNoSmallBackwardStep` failed without the fix.
