# known-21: congestion by a silent rack raised an alarm elsewhere

**Found by** a model reviewing the limits of maintenance. A rack switch in maintenance stopped its export while its hosts filled another rack's downlink. That healthy link got an alarm.

**Cause.** Maintenance removes a silent exporter from the coverage, so the load of every other link counted as known. A silent rack outside maintenance did the same while it had under 5% of the records.

**Fix.** `SilentRacks` finds the rack switches without records that are still routed, and whose hosts still receive data according to other switches. While there is one, the export counts as missing large flows, as under flow sampling.
If those in maintenance have over 5% of the host links, the load of every link is unknown. The link gets an advisory. A rack that is down or drained changes nothing.

**Rejected.** An unknown load for any silent rack would withhold most alarms for loss in a fabric of 5,000 racks, which nearly always has one. An incast from one such rack that causes over 1% loss can therefore still pass for a fault.

**Test.** `UnknownLoadTest.congestionByASilentRackInMaintenanceRaisesNoAlarm` and `congestionByASmallSilentRackRaisesNoAlarm` failed before. `rackThatIsDownInMaintenanceWithholdsNoAlarm` is the control.

**Cost.** In two runs of `partial-data`, one of their faults got an advisory in place of an alarm.
