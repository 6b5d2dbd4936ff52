# console-1: Paths ignored a typed time

**Found by** an independent model using the console as a new user.

**How it showed.** With two hosts and the time of a fault typed, "Show the paths" answered "No sign of it" for the present. Enter in the time field erased the hosts instead.

**Cause.** The hosts and the time are separate forms, and each built the next URL from the current one and its own fields only. The search form did the same.

**Fix.** The host form and the search form take the time that is in the field, and stop at an invalid one. The time field and its buttons keep the typed hosts.

**Test.** `ConsoleInvestigationTest.usesTheTypedHostsAndTheTypedTimeTogether`, in a browser on a live node.
