# console-16: small false or misleading statements

**Found by** an independent model using the console as a new user.

**How it showed.** The pages had ten smaller faults, and `/api/v1/monitoring` counted the present topology's links for a past window without diagnostics. Reading the code showed the latter.

**Cause.** Each sentence or count was written for the usual case only.

**Fix.** These statements have changed:

- Evidence no longer says that an alarm stays open, because the detector does not know whether an operator has closed it.
- The span of onsets is rounded up, and a link between regions counts for the tiles of both ends.
- Health says that its count is about alarms, and takes a past window's links from that window's topology.
- A congested or suspect link is not said to lack evidence. The congestion table says that its order of ends is no direction, since a finding has none.
- A failed write is dated, and each form's field names its action.
- An event's link selects the time in its text.
- Search accepts a URL with a query, and a port after the first labels of a name.

The new tests also showed that an alarm of a link that had left the inventory made the overview fail, because its drain advice was requested. That was never released.

**Test.** `ConsoleStatementsTest`, `FabricSearchTest` and `ReportedStateTest.doesNotSayThatAnAlarmIsOpen`.
