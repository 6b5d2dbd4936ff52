# recount-1 and recount-2: lower sequence numbers stopped decoding without a restart

**Found by** an independent model testing the fix of [known-11](known-11-missed-template.md), which caused them.

**How it showed.** Of a switch with two NetFlow v9 processes, 23,200 of 46,400 records counted, without end. After a counter of 31 bits wrapped, 48 of 60 windows were incomplete.

**Cause.** Any large fall of a template's numbers after a pause counted as a restart, except for a wrap at 32 bits. The next definition erased the number by which a second counter is recognized.

**Fix.** In NetFlow v9, a restart also needs an uptime that began during the pause. A counter of any width from 16 bits may wrap. The number from before a supposed restart outlasts the next definition.

**Undecidable.** If the first templates after a reboot are lost, the delivered bytes are the same whether or not they have changed. The relay waits for the refresh, and reports the lower coverage. An IPFIX counter that is cleared looks the same.

**Tests.** `StaleTemplateTest.lowerNetflow9NumbersAreNoRestartIfTheUptimeExceedsThePause`, `wrapOfTheNumbersIsNoRestart` and `twoCountersAreRecognizedAlthoughTheirTemplateRepeatsBetweenTheirFlushes`.

**Cost.** A NetFlow v9 process that restarts under a continuing uptime looks like a cleared counter, so a changed template whose datagram is lost falls under known-11 again. So does a restart from the last 256th of a counter's possible range.
