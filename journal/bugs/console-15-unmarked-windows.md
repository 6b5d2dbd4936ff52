# console-15: only some windows with an alarm were red

**Found by** an independent model using the console as a new user.

**How it showed.** After 20 alarm events, earlier windows that had raised an alarm lost their color.

**Cause.** The chart used the open alarms and the history's present page.

**Fix.** The overview lists the windows of its 20 minutes that raised an alarm. It therefore reads those events for each request, which was not measured.

**Test.** `ConsoleStatementsTest.marksEveryWindowThatRaisedAnAlarm`.
