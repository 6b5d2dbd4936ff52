# console-12: drains and ages used the wall clock in a replay

**Found by** an independent model using the console as a new user.

**How it showed.** A past time of a replay had "No open drains", and the age `1m` was not found. A request that was pending at a past time was missing on the wall clock too.

**Cause.** Drains have times of the wall clock, and windows those of the data. A drain counted as open from its grant.

**Fix.** The cluster's status says whether it is a replay. Ages then count from the latest window, and drains are shown as of the selected window's publication. A drain is open from its request.

**Test.** `ConsoleStatementsTest.showsTheDrainsOfAReplayedTime` and `countsAnAgeFromTheLatestReplayedWindowAndRefusesAnInvalidDate`.
