# export-1: random sFlow loss was hidden when the busiest port changed

Found by an independent model testing the fixes of coverage. The fix of relay-7 caused it, and no release had it.

**Symptom.** With 10% random loss and a busiest port that changed every 1 to 3 s, 31 of 34 windows were complete at a true 0.90.

**Cause.** A missed datagram was weighted by a moving mean of the port's share of the samples. A port that returned after a pause had the missed datagrams of its
whole pause and the share of its last burst. The weights then far exceeded the missed datagrams, so the lost ones seemed almost empty.

**Fix.** The share is that of the interval that contains the gap: one sample among the agent's samples since the port's previous one. A datagram's weights then
have an expected sum of 1, whatever the ports did before.

That alone overstated the loss in 7 of 350 bursty scenarios. A port whose burst begins or ends inside a long gap states many samples with almost no weight. A port
whose gap implies more samples than a datagram can hold is therefore not measured.

Never going below the mean size of the delivered datagrams was considered. It would make windows incomplete where only small datagrams are lost.

**Test.** `TrueCoverageTest.statusIsRightInARandomScenarioWithBurstyPorts`. Before the fix, 9 of its 60 seeds failed.

**Cost.** The size of one gap is noisier than with a moving mean.
