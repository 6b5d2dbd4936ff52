# maintained-partner: a healthy rack switch in maintenance hid loss on its partner's uplink

First seen in one run of a fix for maintenance. With dual-homed hosts and 5% loss, nothing was named in three of three runs: upward, downward and in both directions.

**Cause.** The ACKs of the slow flows may cross the uplinks in maintenance. Their data flows are excluded, so nothing bounded their rates, and the faulty uplink stayed tied with them.

**Fix.** A rival in maintenance is bounded by the rate among all flows whose ACKs may cross it. Those include the flows of the partner's healthy uplinks. Loss in one direction gets its alarm after 15 to 20 s.

**Loss in both directions** stayed hidden at first, because the flows of the healthy uplink are then slow by their ACKs too. The faulty uplink's rate was 0.65 to 0.71 against a bound of 0.57 to 0.61. The fix of [closing-4](closing-4-maintained-uplink-hides-fault.md) bounds
the rival by its own excluded flows, and that loss gets its alarm after 15 s. The first bound still applies to a switch that exports nothing during its maintenance.

**Tests.** `PlannedWorkTest.workingRackSwitchInMaintenanceHidesNoOneWayLossOfItsPartner` and `workingRackSwitchInMaintenanceHidesNoTwoWayLossOfItsPartner`.
