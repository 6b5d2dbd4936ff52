# known-23: `explain` and `doctor` misled

**Found by** a model checking an earlier release.

**`doctor` blamed the relays on a new cluster.** While the routes were under 30 s old but had not reached the first window, the only gap was `windows`, whose remedy named the relays. The remedy now says first that a new cluster waits for records and routes. The test is `SenderMonitoringTest.saysThatANewClustersFirstWindowWaitsForRoutes`.

**`explain` showed two directions.** The reason had the direction of the port's errors or of the lost packets, and `Direction` that of the slow flows, or an arbitrary one without slow flows. An alarm now stores the measured direction, in version 9 of the checkpoint's `watchlist` section, and `Direction` includes it. The tests are `PortAlarmsTest.statesADirectionThatIncludesThatOfTheErrors` and `statesTheDirectionOfTheErrorsIfNoFlowIsSlow`.

**A drained link that reads as healthy did not repeat** in a test fabric. After the drain of an alarmed uplink, no explanation called it healthy. It was not tried on a live cluster.
