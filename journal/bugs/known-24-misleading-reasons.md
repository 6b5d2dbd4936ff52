# known-24: four reasons named the wrong cause

**Found by** models checking three sites and a backlog.

**A drain that is refused for unknown routes** now names them. `ReportedStateTest.namesUnknownRoutesAsTheReasonAgainstADrain` checks it.

**The warning about dropped bytes of a spool** now names a power loss among its causes.

**A paused relay blamed its exporters' clocks.** It stamps a datagram when it reads it, so one that has waited over 30 s in the socket looks like one from a slow clock. The relay already excused its latest pause, but not a datagram that waited through two pauses or through an overload. Each block of datagrams now states when the sockets were last empty, and a datagram exported since then is `late` without blame. `IntakeTest.blamesNoExporterForASecondPauseOrAnOverload` checks both. It replaces `AdmissionTest.blamesNoClockForADatagramThatWaitedDuringAPause`, which gave admission only the times, and so could not tell a pause from a step of the exporter's clock.

**A backlog's skip could read `overload`.** The reason follows from the logged service time, which included the slow first windows of a restarted process. `SkipPolicy` now uses the latest windows that cover 15 s if they are faster, so it also skips fewer. `SkipReasonTest.takesNoSlowStartForOverload` checks it. A skip while those windows are still slower than real time reads `overload`, as it would under a true overload with the same samples.
