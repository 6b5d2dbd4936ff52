# states-11: a maintenance passed to the cable that took a removed cable's id

**Found by** an independent model testing the states of links and drains.

**How it showed.** A link in maintenance left an inventory with consecutive ids. The next host's cable was then in maintenance, and 125 s of 5% loss raised nothing.

**Cause.** A period kept its target unless that was renamed, and a removed cable had no rename.

**Fix.** That of states-10: the period follows the cable to the name of its port, and to its new id when it returns. The report of paths had the same mistake, and blamed a removed cable for the alarm of the one that took its id.

**Still open** if the id is unused in one inventory and names another cable in a later one, because a period stores no ports. Renaming the target at every removal would end the maintenance of a link that is
recabled and returns with its id, which is an ordinary purpose of a maintenance.

**Tests.** `AbsentCablesTest.maintenanceStaysWithACableWhoseIdIsTakenDuringItsAbsence` and `PathsApiTest.blamesNoCableForTheAlarmOfAnAddedOneThatTakesItsId`.
`AbsentCablesTest.maintenanceDoesNotPassToACableThatTakesAnUnusedId` is expected to fail.
