# feeds-6: After a restore, a resumed `routes send` withdrew routes in force

**Found** by an independent model testing route feeds.

**Symptom.** A sender had resumed its log and kept running through a restore. Its changes replaced whole tables, and a trace was exact over
the default route.

**Cause.** Each device's first plain lines were swept as its table unless the input had a snapshot.

**Fix.** A writer sends no sweeps if its input begins with a watermark, or if it followed another writer and the cluster has since been
restored. The restored routes that it has not stated stay unknown.

**Test.** `RouteWriterTest`.

**Cost.** Such a feed needs `--full-tables` or snapshots to withdraw restored routes that it never names.

## resumed-after-restore

**Symptom.** A sender that was started after the restore, at a change, still swept that switch's other routes. So did a second sender
after one that had left them unknown. A route that was in neither the backup nor the resumed input was missing, so flows were traced over a
shorter prefix.

**Fix.** Only a writer that began on a cluster without routes sweeps by itself. If the input begins after the backup's watermark, the restored switches
stay unknown until a snapshot, because changes do not show which prefixes were added in between. So does a switch that
was unknown in the backup.

**Equal inputs.** A resumed input whose first batch changes every switch equals one that begins with plain tables (see refeed-2 below). If
the input begins before the backup's watermark, a change of a switch that the backup lacks equals the plain table of a new switch.

**Test.** `RouteWriterTest`, `TakeoverTest.plainLinesAfterARestoreAreTablesOnlyIfTheWriterDeclaresIt` and
`RouteTakeoverPropertyTest.knownRoutesAreTrueAfterResumedStandbysAndRestores`. The case of `RouteWriterTest` without a predecessor began on
a cluster with a watermark and an epoch, which is a restored one. It now begins on an empty cluster.

An independent model testing the clients found two more cases, input-4 and input-5. A resumed sender that ran through a restore made a switch
known without a route that was added after the backup. A sender that was restarted with its plain tables left a withdrawn route unknown. The
first reproduction passes on real processes. The second needs `--full-tables`.

**Remains.** After the restore of an earlier release's backup, the new mark is not logged until every member has been seen with version 13. A
takeover before that withdraws nothing, but its changes count as known.

**Cost.** After a restore, the plain tables of a restarted `routes send` need `--full-tables`. There are two new marks between a
feed and the analyzers, which are therefore upgraded first. The log has one new mark and one new entry, from analysis version 13 on.

## refeed-1 and refeed-2

**Found** by an independent model testing the fix above, whose first version took a first batch for tables if it named every switch.

**Symptom.** A resumed input began with a prefix that every switch learned. All other routes were withdrawn, and a later trace was exact over
the wrong spine (refeed-2). Real plain tables that lacked a spare switch, or spanned two batches, left every switch unknown, and the sender
logged nothing (refeed-1).

**Cause.** The content of plain lines does not show whether they are tables. Take a feed of racks that had only default routes in the backup.
One line for each default route is either all their tables, or the change after a spine's failure while other routes have been added.

**Fix.** The guess and its mark are removed. Plain lines are tables only if `--full-tables` says so, if they begin a dataset, or if the writer
began on a cluster without routes. Otherwise the switches stay unknown, and the sender logs a warning that names both remedies.

**Test.** `TakeoverTest.plainLinesAfterARestoreAreTablesOnlyIfTheWriterDeclaresIt` and `RouteWriterTest.datasetReplacesTheRestoredTables`.

**Cost.** The reproductions of refeed-1 and input-5 give an ambiguous trace unless the sender has `--full-tables`.
