# core-4: Old route changes were never released once they filled the limit

**Found** by an independent model testing the cluster's core.

**Symptom.** Routes flapped until they were refused. Two hours later the routes in force took 2% of the heap, and every change was still refused.

**Cause.** Only a compaction advances the retention, only new log entries triggered one, and refused batches add none.

**Fix.** For each minute of published windows, the leader counts the replaced routes, and compacts if there are over 250,000. Admission
discards what is no longer retained before it measures.

**Rejected.** Accepting a snapshot without new entries would change replayed state, and an analyzer of the previous release would reject it
during an upgrade. An empty batch is logged first instead.

**Test.** `RouteChurnTest.oldChangesAreReleasedWithoutAFurtherBatch`.

**Cost.** One pass over the routing history each minute, on the leader.
