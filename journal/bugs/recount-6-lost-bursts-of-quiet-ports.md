# recount-6: lost bursts of quiet sFlow ports leave windows complete

**Found by** an independent model testing coverage. It is partly fixed.

**Symptom.** Four of 16 agents lost their full datagrams, which held bursts of up to 36 samples of one port. With 128 ports, 19 of 29 windows below a true 0.93 were
complete, down to 0.89. With 48 ports, 7 of 16 were.

**Cause.** A port's skipped numbers bounded the window's loss only if no datagram had been lost between its previous sample and the window's start. That is rare for a quiet port.

**Fix.** The numbers that a port skips directly after a gap belong to that gap. Other skipped numbers are divided evenly among the datagrams lost since its previous
sample. With 128 ports, 8 of the 29 windows are still complete, down to a true 0.919; with 48 ports, none is.

**Open.** A burst whose port does not recur in the window shows only after that window is published. In 60 seeds of the test, 32 had such a window, down to a true 0.90.
Adding the bursts to the extrapolated size left 26, and was not kept, because bursting ports recur first and so bias that size. A remedy needs the size of an agent's
lost datagrams in the checkpoint.

**Test.** `BurstCoverageTest.countsTheLostBurstsOfQuietPorts` has seeds that the fix repairs, and `countsTheLostBurstsOfPortsThatDoNotRecurInTheWindow` is an expected
failure. `burstsOfQuietPortsDoNotInflateRandomLoss` passed with 60 seeds.

**Cost.** A burst that was lost in an earlier window can count in a later one that has gaps too.
