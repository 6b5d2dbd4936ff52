# W60: ports at a standby speed filled the watchlist

**Found** by an independent model testing inputs. With 2,400 powered-off hosts, faults elsewhere were named late or never.

**Cause.** Every reduced speed was a hit of twice the alarm threshold, although it can raise an alarm only on a link with traffic. Such ports could also fill the table of 8,192 tracked ports.

**Fix.** A reduced speed selects and tracks a link only while it has half of its usual flows. A link with slow flows is selected by the screen.

**Cost.** None.

**Test.** `PortAlarmsTest.namesAWeakFaultAmongThousandsOfPortsAtAStandbySpeed`.
