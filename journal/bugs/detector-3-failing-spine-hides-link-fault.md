# detector-3: a lossy spine's advisory hid a second fault

Found by an independent model testing the detector, as a regression from the fix of oncall-2. One of two spines lost 15% of its packets. A rack's uplink that then lost 5% hurt over 1,000 flows and got no alarm or advisory, in 4 of 4 seeds.

**Cause.** `FailingSwitch` required a tenth of a link's slow flows to avoid the switch. The spine slowed 500 to 750 of the uplink's flows in a window. The 5 to 40 slow flows that avoided it were far more than a healthy link has, but only 1% to 7% of the total.

**Fix.** `FailingSwitch.computeAvoidingEvidence` tests the outliers that cannot cross the switch against the null model, without those that other causes explain. From 5 nats on, the link's conclusion is published. Healthy links beside a dead switch had 0 nats in every window of the two recordings of real TCP that were examined.

**What failed.** Applying that test to `switch` conclusions too gave the uplink's aggregation switch a false advisory in 2 of 6 runs. One link's outliers are no evidence for a second switch.

**Still open.** The votes of a link's siblings count the slow flows of the failing switch. In a fabric of two tiers and two spines, both uplinks of the rack are then slow, and a mild fault on one gets a `switch` advisory for the rack and no alarm. With four spines, an uplink on which 5% of the flows had a timeout was not named either; its cause was not traced. Leaving the failing switch's own links out of the votes changed nothing, because the rack's six host links vote slow too. Only their flows within the rack could clear the switch, and the counts are not split by path.

**Cost.** In 16 seeds of `fault-with-failing-switch`, the same faults were named and alarmed before and after, with no false alarm.

**Tests.** `FailingSwitchesTest.raisesTheAlarmOfAMilderFaultWhileASpineIsLossy`. The open part is the expected failure `raisesTheAlarmOfAMilderFaultOnTheOnlyUplinkThatAvoidsALossySpine`.
