# answers-9: the load counted as known although one switch of most dual-homed hosts exported nothing

**Found by** an independent model testing drain grants on a running node.

**How it showed.** A request was granted "at about 59% load", where the true load gave 100%. With the other switch of each pair silent, it was refused.

**Cause.** `DrainLoads` tested only each host's lowest switch.

**Fix.** A host is unseen if any of its switches is.

**Tests.** `DrainObserverTest.refusesIfEitherSwitchOfAnotherRackDoesNotExport` failed before the fix.
