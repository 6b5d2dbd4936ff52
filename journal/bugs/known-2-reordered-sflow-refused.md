# known-2: reordered sFlow datagrams were refused as copies

Found by an independent model comparing two releases.

**Symptom.** On 20 s of `small` with sFlow at 1 in 100 and seed 7500031, a09a53a7 counted 10,131,850 samples and a712c322 10,131,810.

**Cause.** A lease has 12 spans. A busy agent with some loss has more gaps in one window, so they were merged at once. A datagram that arrived up to 1.5 s late,
in the next window, then lay inside a span.

**Fix.** The latest window keeps up to 64 further spans.

**Failed.** Retaining hashes by age first hid the bug, because a reordered datagram got a lease of its own and made its agent look like two. That would have
filled the budget of hashes in ordinary use. Series are now concurrent only if their boot times differ.

**Test.** `AgentLeasesTest.countsTheReorderedDatagramsOfABusyAgentWithLoss`.

**Cost.** About 16 bytes for each gap of a busy agent, for one window. That capture now counts 10,131,850 samples again. Three alternating runs of `analyze` on it took 16.6 to 17.5 s of CPU,
against 12.5 to 15.2 s for a712c322. The machine was busy, and the figure includes all other changes since that release.
