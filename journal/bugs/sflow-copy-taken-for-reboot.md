# Delayed sFlow copies from an agent's first seconds counted twice

Found by an independent model testing the fix of W4.

**Symptom.** With 4,300 streams, one relay of a pair paused for 70 s a few seconds after 64 agents had booted: 294,376 records sent, 294,418 counted.

**Cause.** A copy with an uptime of under about 10 s seems to follow a boot after the previous window. Only a retained hash of such a copy disproved that.

**Fix.** Unless a differing hash proves the reboot, two more facts of the same window disprove it: a datagram that continues the earlier boot and was captured
after the supposed one, and a copy with the next retained hash. The nearest number of known origin then decides, as it does without uptime.

**Cost.** If a relay delivers such datagrams in the very window in which a rebooted agent is first heard, the agent's datagrams can be `expired` in that window.

**Still open (W5).** A few isolated copies count twice if the agent has been unheard for about their uptime. A reboot during an outage gives the same times and numbers.

**Tests.** `SflowUptimeTest.countsNoCopyFromARelayThatPausedJustAfterTheBoot`; `countsNoIsolatedCopyFromTheBootOfAnAgentThatIsNowSilent` is expected to fail.
