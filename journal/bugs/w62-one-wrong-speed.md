# W62: one understated speed turned congestion elsewhere into alarms

**Found** by an independent model testing inputs. With one speed divided by 1,000, 9 of 10 congested links got an alarm.

**Cause.** That link dominated the mean utilization, by which all capacities are scaled.

**Fix.** The mean leaves out overloaded links with over ten times the median utilization. The median itself would have changed the documented thresholds on skewed fabrics.

**Cost.** Two sorts of at most 8,192 values in each window.

**Test.** `ExporterBehaviorTest.oneUnderstatedSpeedDoesNotHideCongestionElsewhere`.
