# recount-6: lost bursts of quiet sFlow ports leave windows complete

**Found by** an independent model testing coverage.

**Symptom.** Four of 16 agents lost their full datagrams, which held bursts of up to 36 samples of one port. With 128 ports, 19 of 29 windows below a true 0.93 were
complete, down to 0.89. With 48 ports, 7 of 16 were.

**Cause.** A port's skipped numbers bounded the window's loss only if no datagram had been lost between its previous sample and the window's start. That is rare for a quiet port.

**Fix.** The numbers that a port skips directly after a gap belong to that gap. Other skipped numbers are divided evenly among the datagrams lost since its previous
sample. With 128 ports, 8 of the 29 windows are still complete, down to a true 0.919; with 48 ports, none is.

**Second fix.** A burst whose port does not recur in the window shows only later. An agent therefore remembers the datagrams of its recent short gaps and the samples
that they have turned out to hold, with a weight of 0.75 for each window. That size is a lower bound. The rule for [full datagrams](netflow9-lost-size.md) applies too.
With loss from second 20 on, 1 of 40 seeds has a wrong window instead of 17; with loss from the start, 3 instead of 22. In the original reproduction, none of 29
windows is complete. Adding the bursts to the extrapolated size was tried first and not kept, because bursting ports recur first and so bias that size.

**Undecidable.** In the first windows of a loss, these agents deliver the same datagrams up to the window's end:

| Lost datagram | Its port's next sample |
| --- | --- |
| Seven samples of a quiet port | After the window |
| One sample of that port | After the window |

Waveline assumes the size that the numbers and the delivered datagrams have shown so far. Assuming full datagrams would make every window incomplete at a true 0.975 if
an agent whose datagrams are under half full loses some at random. The remaining wrong windows of the test have a true coverage of 0.925 to 0.93.

**Test.** `BurstCoverageTest.countsTheLostBurstsOfQuietPorts`, `countsTheLostBurstsOfPortsThatDoNotRecurInTheWindow` and `statusIsRightWhenPathsDropFullDatagrams`.
`countsLostBurstsBeforeAnyLossHasShownItsSize` is an expected failure. With 2.5% random loss, none of 40 seeds has a wrong window.

**Cost.** A burst that was lost in an earlier window can count in a later one that has gaps too. The section `sflow_history` has version 6, with 8 more bytes for an agent with recent loss.
