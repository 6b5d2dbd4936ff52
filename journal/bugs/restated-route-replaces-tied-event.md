# A restated route could replace that of a later link event with the same time

Found by a model reading the code for restart-loses-tied-event.md. It was shown in a unit test, not on real processes.

**Symptom.** While a restarted feed still restates a past group of events, an out-of-order event arrives with that group's time. Its routes are written first, and the restated, older ones then win the tie.

**Cause.** `IntermediateRoutes` restated each group by itself.

**Fix.** Events with the time of a pending group join it.

**Cost.** One more derivation for each such event.

**Test.** `IntermediateRoutesTest.restatesAPendingGroupWithTheLaterEventsOfItsTime`.
