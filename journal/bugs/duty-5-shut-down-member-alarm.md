# duty-5: shutting down a healthy bundle member raised a blackhole alarm

Found by an independent model testing operations. Under sFlow, two healthy members got `blackhole` alarms 50 s and 75 s after their shutdown.

**Cause.** From 35 s after the shutdown, no flow was traced over the member, neither its data nor its ACKs. `VolumeDrop` took that for a selective loss of connections, and only a route change could excuse it. Shutting down a member changes no route.

**Fix.** On a bundle member, that sign counts only if the other members lack their records too. `CableMonitor` judges a single member, by whether its siblings gained its flows.

**Cost.** A single silent member without connection attempts gets an advisory, and no longer an alarm by this sign.

**Test.** `PlannedWorkTest.healthyMemberGetsNoAlarmAfterItsShutdown`.
