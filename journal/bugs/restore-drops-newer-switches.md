# After a restore, relays dropped the records of newer switches

Suspected by a model reading the relay, and confirmed with the test below.

## Symptom

From the start of a restored cluster until the topology was loaded again, switches that were added after the backup were `unknown_exporter`.
Those windows were later published with the new topology, and lacked their records.

## Cause

The relay replaced its inventory with the backup's at once.

## Fix

At a change of the history id it keeps its list as `FormerExporters`, also across restarts, until the cluster has published up to that moment. Windows wait for
the route feed, which the manual starts after the topology is loaded. Keeping the list until the next load was rejected: after a founding with another fabric it would never end.

## Cost

The relay's file `former-exporters`. If the topology is not loaded again, the first windows list those switches as unknown exporters, as the spooled ones already did.

## Test

`RelayTest.acceptsSwitchesThatABackupLacksUntilTheRestoredClusterHasCaughtUp`.
