# Routes were acknowledged before the backup was applied, and lost

Found by a model rerunning a restore with a route feed left running. In 2 of 5 runs the watermark stayed that of the backup.

Cause: the ingest port took routes as soon as the control log was ready. The restore entry followed up to 100 ms later, and replaced them.

Fix: routes get `retry` until the state has a topology, which in a restored cluster comes from the backup. Cost: a feed waits for that entry.

Test: `RestoreTest.keepsRoutesThatArriveBeforeTheBackupIsApplied`.
