# relay-1: sFlow agents that restarted soon after their start lost most datagrams

Found by an independent model testing the relay.

**Symptom.** Two hundred agents restarted after 90 s, and 266,990 of 360,000 new samples were refused.

**Cause.** As in [audit-2](audit-2-second-agent-refused.md), the first run's hashes had expired by count. After a first run of 14 to 25 minutes, merged spans
also made old numbers look recent.

**Fix.** Hashes are retained by age. The time at which a number was counted now follows from its uptime, so a merge no longer advances it.

Counting a datagram because it continues the new series has caused double counts before, and was not tried again.

**Test.** `SflowHistoryTest.countsTwoHundredAgentsThatRestartNinetySecondsAfterTheirStart`, and
`AgentLeasesTest.countsAllOfASecondBootWhateverTheLengthOfTheFirst`.

**Cost.** That of audit-2. Beyond the budget, datagrams are refused and coverage shows it.
