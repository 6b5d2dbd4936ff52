# A backup failed when a page of the history was sealed

Found by an independent model testing backups through a slow proxy. A page is sealed every 20 minutes, and the verdicts of its windows are then deleted, also while a backup fetches them.

Fix: the command starts again with a newer state, up to three times. A backup that takes over 20 minutes would still fail.

Cost: such a backup is fetched again. Speed was not measured.

Test: the proxy in `OnCallCommandsTest` refuses one blob.
