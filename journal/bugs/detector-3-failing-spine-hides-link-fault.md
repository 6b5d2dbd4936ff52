# detector-3: a lossy spine's advisory hid a second fault

Found by an independent model testing the detector, as a regression from the fix of oncall-2. One of two spines lost 15% of its packets. A rack's uplink that then lost 5% hurt over 1,000 flows and got no alarm or advisory, in 4 of 4 seeds.

**Cause.** `FailingSwitch` required a tenth of a link's slow flows to avoid the switch. The spine slowed 500 to 750 of the uplink's flows in a window. The 5 to 40 slow flows that avoided it were far more than a healthy link has, but only 1% to 7% of the total.

**Fix.** `FailingSwitch.computeAvoidingEvidence` tests the outliers that cannot cross the switch against the null model, without those that other causes explain. From 5 nats on, the link's conclusion is published. Healthy links beside a dead switch had 0 nats in every window of the two recordings of real TCP that were examined.

**What failed.** Applying that test to `switch` conclusions too gave the uplink's aggregation switch a false advisory in 2 of 6 runs. One link's outliers are no evidence for a second switch.

**Cost.** In 16 seeds of `fault-with-failing-switch`, the same faults were named and alarmed before and after, with no false alarm.

**Test.** `FailingSwitchesTest.raisesTheAlarmOfAMilderFaultWhileASpineIsLossy`.

## The remainder: the only uplink that avoids the spine

In a fabric of two tiers and two spines, a mild fault on one uplink got a `switch` advisory for its rack, and no alarm.

**Cause.** The rack's uplink to the lossy spine voted as a slow sibling. It was also a cause within the group, so the flows that it slowed counted against the rack's host links too. A link with an alarm did neither, but the links of a failing switch get no alarm.

**Fix.** `Siblings` treats a link to another switch with an open `switch` advisory like one with an alarm. That caused [alarms-2](alarms-2-second-failing-switch.md), whose fix replaced it.

**What failed.** Using only the advisories that were proposed in the last three windows left gaps, in which the slow votes accumulated.

**Test.** `FailingSwitchesTest.raisesTheAlarmOfAMilderFaultOnTheOnlyUplinkThatAvoidsALossySpine`, which was an expected failure.

**Cost.** In 40 runs of `regressions/failing-switches.yaml`, no fault lost its alarm, one gained it, and no alarm was false.
