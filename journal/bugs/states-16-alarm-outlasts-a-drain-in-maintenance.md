# states-16: the alarm of a link that was drained during its maintenance did not end

**Found by** an independent model testing the states of links and drains, as a regression.

**How it showed.** A rack's uplink lost 5%, went into maintenance, and was routed around. Its alarm was still open 270 s later. Without the maintenance it ended as `drained`. The upper switch had kept its route to the rack, which no flow used.

**Cause.** The flows of a link in maintenance are excluded from its exposure. `OpenAlarm.isWithdrawn` therefore took every routed direction of such a link for one with flows.

**Fix.** In maintenance, a routed direction has flows if it has load, or an excluded flow that is scored or stalled. The alarm now ends 35 s after the drain. A drain of 15 s does not end it.

**Tests.** `PlannedWorkTest.alarmEndsAsDrainedIfItsLinkIsRoutedAroundInMaintenance`, which failed before. `MaintenanceTest.alarmStaysOpenInMaintenanceWhileFlowsUseTheRoutedDirection` guards the opposite case.

**Cost.** None is known. One record in 30 s on the routed direction keeps the alarm open, whereas outside maintenance that takes a tenth of the usual records.
