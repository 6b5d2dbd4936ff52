# After a restore, a rack's last uplink was safe to drain

Found by an independent model testing the operator's tools. Two of three uplinks were drained after the backup, and the third got an alarm in a spooled window.

**Cause.** A route that changed at an unknown time lists its old and new members, and the advice counted all of them.

**Fix.** The advice is no while an end of the link, or a neighbor of one, has such a route.

**Cost.** Some links that could be drained get no, until the date of the full tables.

**Test.** `DrainSafetyTest.refusesWhileARestoredRouteIsUnknown`.
