# known-23: `explain` and `doctor` misled

**Found by** a model checking an earlier release.

**`doctor` blamed the relays on a new cluster.** While the routes were under 30 s old but had not reached the first window, the only gap was `windows`, whose remedy named the relays. The remedy now says first that a new cluster waits for records and routes. The test is `SenderMonitoringTest.saysThatANewClustersFirstWindowWaitsForRoutes`.

**`explain` can show two directions, which is still open.** The reason has the direction of the port's errors or of the lost packets, and `Direction` that of the slow flows. An alarm keeps its reason only as text, so a fix must add the measured direction to the checkpoint. `PortAlarmsTest.statesADirectionThatIncludesThatOfTheErrors` is expected to fail.

**A drained link that reads as healthy did not repeat** in a test fabric. After the drain of an alarmed uplink, no explanation called it healthy. It was not tried on a live cluster.
