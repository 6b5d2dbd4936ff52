# known-16: congestion by flows with an outside address raised an alarm

**Found by** a model reviewing the fix of [the clipped load](clipped-record-load.md). It showed as a limit of 275 GB on one record.

**Cause.** The limit was the smaller part. The load of flows with an address outside the inventory reached only the advice on drains, so an upload of any rate was invisible to the comparison with congestion.

**Fix.** `OutsideFlows` bounds that load on each link, with the estimate that flows on unknown routes already had. A host link has its exact load, by the host's address, or by the port if the address is behind a gateway.
A link that this load may fill has an unknown load, and gets an advisory. Both kinds of untraced load are now summed in KiB, up to the limit of traced records.

**Test.** Four cases of `UnknownLoadTest.outsideFlowWithholds*` and `oneSampledFlowOfATerabitPerSecondToAnOutsideAddressIsCongestion` failed before. In their controls, a hundredth of the load withholds no alarm.

**Cost.** A summary has up to two further counters for each host and metering point with outside traffic. Four runs with gateways had the same 22 alarms as before.
