# ids-4: datagrams that waited through a pause voted for a wrong clock

**Found by** an independent model testing the fix of history-6, which caused it. No release has it.

**How it showed.** The system clock stepped back by 9 or 12 s, and the exporters outvoted it. After a pause of 7 s the relay followed it anyway, and refused every record.

**Cause.** The datagrams that had waited were now admitted. Their export times were nearer to the wrong clock than to the time of their read.

**Fix.** A message from a backlog cannot vote for a backward step. The first fix silenced only those that had waited for over 4 s, which left [last-1](last-1-short-wait-voted-for-a-backward-step.md).

**Test.** `IntakeTest.datagramsThatWaitedThroughAPauseConfirmNoBackwardStep` failed without the fix.
