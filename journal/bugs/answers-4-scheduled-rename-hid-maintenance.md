# answers-4: a scheduled rename hid a scheduled maintenance from grants

**Found by** an independent model testing drain grants on a running node.

**How it showed.** Two aggregation switches were to be renamed at 300 s and to enter maintenance at 400 s. At 60 s, a third uplink of their rack was granted, which would have left one.

**Cause.** The periods were listed under their future names, and resolved in the present topology.

**Fix.** The scheduled periods that a grant counts are also listed under their present names.

**Tests.** `RenamesTest.grantsCountAMaintenanceThatBeginsAfterAScheduledRename`.
