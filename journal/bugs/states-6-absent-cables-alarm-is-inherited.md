# states-6: a healthy cable inherits the alarm of a cable that is absent from the inventory

**Found by** an independent model testing the second fixes of drains.

**How it showed.** A cable with an alarm left the inventory, and a healthy one took its id within two minutes. That had the state `alarm` for 45 to 105 s.

**Cause.** `RemovedAlarms` keeps only the id of a cable that has left.

**Fix.** Open. No fix has been tried. The entry could keep the cable's ends.

**Tests.** `RenamedAlarmsTest.healthyCableThatTakesTheIdOfAnAbsentCableInheritsNoAlarm` is expected to fail.
