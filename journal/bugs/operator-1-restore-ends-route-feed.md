# operator-1: A restore ended the route connector for good

**Found** by an independent model testing the operator's tools.

**Symptom.** A cable had moved since the backup. After the restore, the running connector restated its tables before the operator had loaded
the present inventory, was refused for one next hop, and exited with status 2. `routes send` did the same.

**Cause.** A route without any valid next hop refused its whole batch, and a refusal ends a stream. A route feed that the backup's inventory
lacked was refused likewise.

**Fix.** A restored cluster never refuses a stream for a difference from the inventory. It stores the route as stated, so it becomes traceable
with the next inventory, and lets the stream of an unknown feed retry.

**Rejected.** Storing the route as unknown would leave it unknown after the reload, because `routes send` does not state it again. Tolerating
such routes in every cluster would hide wrong ifindexes in a new installation.

**Test.** `RestoredInventoryTest`.

**Cost.** In a cluster that was ever restored, a live feed with a wrong next hop gets a warning instead of exit status 2.

## replica-4

**Found** by an independent model testing restores. That cost lasted after the present inventory had been loaded, and a feed of a misspelled
region retried for good.

**Fix.** The route log records that a topology was loaded after the restore, and the tolerance ends then. That state has its own version of the
route log's encoding, which is written only once every member has analysis version 13.

**Test.** `RestoredInventoryTest.refusesAWrongNextHopOnceTheInventoryHasBeenLoaded`.
