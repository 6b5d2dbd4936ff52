# An event of an unknown link ended the derived route feed

**Found by** an independent model testing the clients. One event of a new host's link ended `routes derive --live`. Each restart read it again, so publication stopped.

**Cause.** The live feed refused such an event like a conversion of a file does.

**Fix.** It reports the event and continues. A link outside the inventory is in no derived route.

**Cost.** A misspelled link id no longer stops the live feed, so its event is lost with only that report. No format changes.

**Test.** `RouteDerivationTest.liveFeedReportsAnUnknownLinkAndContinues`.
