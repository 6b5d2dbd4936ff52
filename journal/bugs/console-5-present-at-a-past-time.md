# console-5: pages for a past time showed the present

**Found by** an independent model using the console as a new user.

**How it showed.** The title and the banner had the present alarm count and monitoring status, unmarked. The logo dropped the time, and a link's page listed later alarms and grants.

**Cause.** The title was assembled in two places, only the links in the navigation kept the time, and the lists were not filtered.

**Fix.** The title and the banner begin with "Now" at a selected time, and the banner's link says that it leads to the present. The logo keeps the time. A link's page omits later events and requests.

**Test.** `ConsoleStatementsTest.keepsThePresentApartFromASelectedTime` and `showsTheDrainsOfAReplayedTime`.
