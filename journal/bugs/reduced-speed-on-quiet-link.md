# A reduced port speed on a quiet link was named late or never

**Found** by an independent model that tested the fixes of W60 and W61. At 0.6 records a host and second, 10 of 24 ports got no alarm within 120 s.

**Cause.** A port was tracked only if the 5 s window of its sample had half of the link's usual flows. Each window that lacked them by chance restarted the count of two samples.

**Fix.** A port is tracked for 120 s after its speed changes, whatever its flows. Ports without flows can take only half of the table, and still select no link.

**Cost.** If over 4,096 ports are at a standby speed, a quiet link's port may be tracked only from its first sample with usual flows.

**Test.** `PortAlarmsTest.namesAReducedSpeedAlthoughTheWindowsOfItsSamplesLackFlows`.
