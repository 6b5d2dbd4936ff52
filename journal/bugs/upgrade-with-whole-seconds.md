# The upgrade from 236a423 closed alarms if timestamps were whole seconds

**Found** by an independent model testing upgrades. An alarm ended as `recovered` during its fault, and a new fault was missed.

**Cause.** Peer groups had gained a key bit for such timestamps, which the migrated groups lacked. The records were not ranked and so looked healthy. Their new groups also learned only six records a window, because the unused old groups made each look flooded.

**Fix.** Each migrated group is the start for both resolutions, and the flood limit compares a window only with the groups of the resolutions that it has.

**Cost.** The unused copies take checkpoint space until they have decayed.

**Test.** `PeerMigrationTest`.
