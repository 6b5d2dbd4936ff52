# alarms-3: a healthy cable that took a renamed link's former id inherited its alarm

**Found by** an independent model testing the fixes of alarms.

**How it showed.** A link with an alarm was renamed, and a second inventory gave its former id to a healthy cable. That cable then had an open alarm, marked as safe to drain. The fix of final-3 had widened the period for this from 2 to 12 minutes.

**Cause.** `RemovedAlarms` returned an alarm to whichever cable had its id.

**Fix.** The alarm returns only if its own cable has that id, or has left the inventory. Otherwise it ends at once, as when two ids are exchanged in one step.

**Tests.** `RenamedAlarmsTest.healthyCableThatTakesTheFormerIdInheritsNoAlarm`.
