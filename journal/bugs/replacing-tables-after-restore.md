# After a restore, the tables of `routes derive --replace` were not recognized

Found by an independent model testing the operator's tools. The backup's detours stayed in force, and a healthy link got the alarm.

**Cause.** That feed withdraws each route at the time at which it restates it. `RestoredTable` compared the withdrawal with the backup, although it is never in force.

**Fix.** It compares the last line of a prefix's earliest time.

**Cost.** None.

**Test.** `RouteRetentionTest.tablesThatFollowTheirOwnWithdrawalReplaceTheRestoredRoutes`.
