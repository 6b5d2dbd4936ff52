# known-8: `routes export` reached back only an hour

**Found** by a model comparing the manual with the archive, which keeps routes for 7 days.

**Symptom.** The records of windows that were skipped over an hour ago could not be analyzed with the cluster's routes.

**Cause.** The command read only the route log.

**Fix.** With `--from-ms`, `ArchivedRoutes` joins the archive's pages, the log's snapshots and the log. Times that none covers are unknown.

**Test.** `ArchivedRoutesTest` compares four spans with the routes that were sent.

**Cost.** The command holds all changes of the span in memory, so a long span needs `--to-ms`.
