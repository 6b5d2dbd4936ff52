# console-13: an alarm hid a maintenance, and scheduled ones were missing

**Found by** an independent model using the console as a new user.

**How it showed.** An alarmed link in maintenance showed only its alarm, Paths called links in maintenance "not monitored", and the overview omitted a scheduled maintenance.

**Cause.** A link has one state with one reason, and the overview loaded only the active periods.

**Fix.** The reason of an alarm or advisory is followed by the maintenance. The legend names maintenance, and the overview of the present lists scheduled periods.

**Test.** `ConsoleStatementsTest.showsTheMaintenanceOfAnAlarmedLinkAndAScheduledOne`.
