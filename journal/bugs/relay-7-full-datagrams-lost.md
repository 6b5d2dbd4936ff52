# relay-7: losing the full sFlow datagrams left windows complete at a true 86%

Found by an independent model testing the relay.

**Symptom.** A path dropped the 4% of datagrams that had 8 samples. Coverage was 0.96.

**Cause.** A lost datagram was given the mean size of those that arrived. The samples' own sequence numbers were ignored.

**First fix.** A relay stated a sample gap: the samples that it missed, and the datagrams that held them. Coverage multiplies the datagrams that
are missing after deduplication by that ratio. A port shows its part of a gap only with its next sample, so each missed datagram is weighted by the port's share
of the samples, and the unmeasured rest follows the ratio of the whole window. Numbers that skip without a missed datagram are not used.

Adding the missed samples to the drops would count what the partner relay delivered. Sequence numbers for each port in the checkpoint would be exact, but need
an entry for every port of the fabric. The first version measured from an agent's second sample on; with 48 ports and 95% loss, only ports that recurred early
were measured, and 2 of 400 random scenarios had complete windows at 0.88. It now waits for four samples for each port. Taking a port's
share from its latest interval alone was noisy, so the share became a moving mean, which caused [export-1](export-1-bursty-ports-hide-loss.md). The same test showed that a template inside an outage made the rest of its second count
twice, as a gap and as a forecast, which gave 0.940 at a true 0.971.

**Undecidable.** NetFlow v9 numbers only its datagrams. A lost one of 30 records and a lost one of 2 leave equal inputs.

**Test.** `TrueCoverageTest`, with `FULL_DATAGRAMS` and `SMALL_DATAGRAMS`.

**Cost.** Up to 18 bytes in a message that follows a gap; see [export-4](export-4-old-analyzers-refuse-sample-gaps.md).

## Relay pairs

**Symptom.** If both relays of a pair lost datagrams of their own, 17 of 300 scenarios with lost full datagrams had a complete window below a true 0.93. If only
small datagrams were lost, a window at a true 0.98 could be incomplete.

**Cause.** A relay measured the datagrams that it had missed. Most of those came from its partner and had the usual size, which diluted the measure.

**Fix.** A relay no longer measures anything. It copies each sample's source and number into the message, and `SampleSequences` follows them through the datagrams
that count. The skipped numbers are a lower bound of the loss. Analyzers still use the sample gaps of relays and spools of analysis version 12.

Following the numbers within a window would need no state, but measures almost nothing where a port has about one sample a window. A new message version would repeat
[export-4](export-4-old-analyzers-refuse-sample-gaps.md), so the numbers are again entries among the drop notifications.

**Test.** `TrueCoverageTest.statusIsRightWhenBothRelaysBeginToLoseTheFullDatagrams` and `statusIsRightWhenARelayPairLosesOnlySmallDatagrams`. None of 300 further
seeds of each kind has a wrong status.

**Cost.** A message grows by 12 bytes for every three samples, and by up to 6 bytes for its sections. The checkpoint's `sflow_history` section has version 5, with 3 to
6 bytes for each data source without loss, about 16 for each agent, and at most 4,096 sources an agent.
