# export-1: random sFlow loss was hidden when the busiest port changed

Found by an independent model testing the fixes of coverage. The fix of relay-7 caused it, and no release had it.

**Symptom.** With 10% random loss and a busiest port that changed every 1 to 3 s, 31 of 34 windows were complete at a true 0.90.

**Cause.** A missed datagram was weighted by a moving mean of the port's share of the samples. A port that returned after a pause had the missed datagrams of its
whole pause and the share of its last burst. The weights then far exceeded the missed datagrams, so the lost ones seemed almost empty.

**Fix.** The share is that of the interval that contains the gap: one sample among the agent's samples since the port's previous one. A datagram's weights then
have an expected sum of 1, whatever the ports did before.

That alone overstated the loss in 7 of 350 bursty scenarios. A port whose burst begins or ends inside a long gap states many samples with almost no weight. A port
whose gap implies more samples than a datagram can hold is therefore not measured.

When loss begins, the ports that recur first have high weights, and one window had 0.958 at a true 0.90. The size of the delivered datagrams is therefore a lower
bound, unless the whole window's lost datagrams measure under half of it. Even then it holds for the datagrams that are not yet measured. An unconditional bound
would make windows incomplete where only small datagrams are lost. A share from the last four intervals was tried, and had more wrong windows.

**Second fix.** One of 300 scenarios in which half of the datagrams are lost from a window's last second on still had a complete window below a true 0.93. The
interval of a port that recurs early is short, so its weight was too high. A gap's datagrams are now divided among the ports of the eight samples before it, whichever
recur. A gap of over 16 datagrams gets no weights, and its skipped numbers are only a lower bound. A size below that of the delivered datagrams is extrapolated only as
far as it exceeds three standard deviations. `statusIsRightWhenFewPortsRecurAfterSflowLossBegins` passes, and so do 300 further seeds.

**Test.** `TrueCoverageTest.statusIsRightInARandomScenarioWithBurstyPorts`. Before the fix, 9 of its 60 seeds failed.

**Cost.** In 2 of 600 random scenarios, a relay pair that lost only small datagrams had incomplete windows at a true 0.98.
