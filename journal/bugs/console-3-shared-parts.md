# console-3: groups omitted events that share their part

**Found by** an independent model using the console as a new user.

**How it showed.** An uplink was said to share nothing with another uplink of its switch. A pod had 2 alarms in its row and 8 on its tile, and a group page said "No open alarms" beside two.

**Cause.** The overview gave each event to one group, and the rows and the group page counted only those.

**Fix.** Each event lists all parts that contain it, and rows and pages count by those. A part becomes a row if it has two events, even if another row has one of them.

**Test.** `ConsoleStatementsTest.countsEveryEventOfASharedPart`. `ConsoleInvestigationTest` had expected "Nothing" for an advisory that shares a switch with an alarm, and now expects that switch.
