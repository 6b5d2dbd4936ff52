# export-6: an old sFlow capture counted twice after a reboot, and live datagrams were refused

Found by an independent model testing the fix of known-1.

**Symptom.** Eight agents rebooted, and their first boot was sent again 20 s behind them. When their rate rose, about 50,000 live records were refused, and
then windows counted up to 8,000 records of 4,000 at coverage 1.0. If the agents fell silent instead, all the rest of the replay counted: 39,952 records.

**Cause.** `hasReplay` compared a whole window with the head of the window before. After a rise of the rate the live datagrams were strays, which stopped the
head. A takeover by another clock had no time limit, so the replay then continued that head. Nothing ever ended a successor that followed a replay.

**Fix.** A series counts by tokens only while no retained evidence says that it may be a replay.

- Datagrams above a successor's head with its delay are no strays.
- A takeover needs a token that is not later than the lease's own clock predicts. Another clock moves the capture time, but only a real delay moves the token.
- A datagram that does not count is evidence too, if the lease has another hash for its number or a reused lease has its fingerprint. Until the head advances,
  the lease then accepts no takeover and no gap of over 64 numbers. If that datagram fits the lease, the lease is no successor until the next differing hash.

**What failed.** The first two rules and the refusal of takeovers passed both reported cases. A sweep of 112 replays (0.5 to 20 times the rate, 20 s ahead to
92 s behind, a live and a silent agent) still counted up to 19,990 of 23,001 copies, because a replay that once fitted the lease kept it. Ending the successor
only at known copies left up to 2,020. With all rules, 10 of the 112 count copies, at most 392; before the fix, 42 did.

**What remains.** This is known-1. Copies that come within seconds of the new numbering count until a hash shows them. So does a capture that starts exactly at
the head of a silent agent while the relay's token is as old as that head: except for its hashes, it equals a handover to a relay with a fast clock. Refusing
every takeover would end that case, and would refuse up to a quarter of an agent's numbers at each such handover.

**Tests.** In `AgentLeasesTest`: `countsARestartedAgentWhoseRateRisesDuringAReplay`, `countsNoReplayThatReachesTheHeadOfASilentAgent`,
`countsNoReplayThatOvertakesTheRestartedAgent`, `countsNoReplayAfterItsFirstRetainedHash` and `countsNoReplayWithAnOldTokenThatReachesTheHeadOfASilentAgent`.
`countsNoReplayWithAnOldTokenThatStartsAtTheHeadOfASilentAgent` is expected to fail.

**Cost.** One bit in a lease's existing flags. After a replay has passed a restarted agent, the agent is refused up to its next retained hash: in the sweep at
most 5,651 datagrams, against 23,967 before. Single cases refuse more than before, such as 1,728 against 500 at 20 times the rate.

On a live node, both reported cases and the control now count exactly what was sent, in one run each. Refused copies count as missing records, so coverage is
0.5 while a replay at the live rate lasts. A network gap of 4 s after the reboot still costs 600 further refused records, as it did before this fix.
