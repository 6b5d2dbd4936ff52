# scheduled-maintenance: a grant ignored maintenance that was about to begin

**Found by** a model reviewing the tests of the drain fixes.

**How it showed.** With all other uplinks of a rack scheduled for maintenance in five minutes, its last uplink was granted.

**Cause.** A window knows only the maintenance that applies to it, so that its verdict does not depend on later plans. Grants used that window's view.

**Fix.** The localizer gets the scheduled maintenance together with the open drains, outside the verdict. It counts each period that begins before a new grant's reservation ends: 45 s for the decision, and 12 minutes. Alarms, `explain` and the console get the same objection. A window without drains carries it in an observation that no drain has the id of.

Counting all scheduled maintenance was rejected: a region's maintenance next month would forbid every drain there.

**Tests.** `DrainGrantPropertyTest.noGrantCausesHarmOnceAScheduledMaintenanceBegins`, whose three seeds fail without the fix, `DrainObserverTest.objectsToTheAdviceAndRefusesIfMaintenanceIsScheduled` and `DrainStatusTest.countsScheduledMaintenance`.

**Cost.** While a maintenance is that close, each window's log entry has one more observation.
