# verdicts-5: a rebooted host got a `reduced_rate` alarm from a stale counter sample

**Found by** an independent model testing the verdicts. Hosts rebooted with their ports at a standby speed, and were polled every 30 s. All 12 healthy links
got an alarm, 11 of them after the port was back at full speed.

**Cause.** `SwitchAttribution` combined two samples of the idle port with the flows of the present window. It never checked that a flow had crossed the port
at that speed. The other branch, one sample and slow flows, had the same mistake: it blamed the link of a host that is slow after its boot.

**Fix.** A speed counts only if it was measured while the flows ran. Either the port received a tenth of its usual load between two samples with that speed, or
the fitted slow flows had begun when the first such sample was taken. Only input counts, because a switch keeps sending to a host that is off.

**Test.** `PortAlarmsTest.ignoresTheStandbySpeedOfAHostThatHasRebooted`, with healthy and with slow flows after the boot.

**Cost.** If the first sample with the lower speed precedes the slow flows, the alarm waits for the second. The figures are in
[accuracy-7](accuracy-7-unmeasured-discards.md).
