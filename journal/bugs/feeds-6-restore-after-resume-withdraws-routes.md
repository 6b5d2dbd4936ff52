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

**Fix.** Only a writer that began on a cluster without routes sweeps by itself. For any other, admission takes the first batch for tables
only if it names every switch of the writer, and there are several. If the input begins after the backup's watermark, the restored switches
stay unknown until a snapshot or such a batch, because changes do not show which prefixes were added in between. So does a switch that
was unknown in the backup.

**Equal inputs.** A resumed input whose first batch changes every switch equals one that begins with plain tables, and is taken for one. If
the input begins before the backup's watermark, a change of a switch that the backup lacks equals the plain table of a new switch.

**Test.** `RouteWriterTest`, `TakeoverTest.plainLinesAfterARestoreAreTablesOnlyIfTheyBeginWithEverySwitch` and
`RouteTakeoverPropertyTest.knownRoutesAreTrueAfterResumedStandbysAndRestores`. The case of `RouteWriterTest` without a predecessor began on
a cluster with a watermark and an epoch, which is a restored one. It now begins on an empty cluster.

An independent model testing the clients found two more cases, input-4 and input-5. A resumed sender that ran through a restore made a switch
known without a route that was added after the backup. A sender that was restarted with its plain tables left a withdrawn route unknown. Both
reproductions pass on real processes.

**Remains.** After the restore of an earlier release's backup, the new mark is not logged until every member has been seen with version 13. A
takeover before that withdraws nothing, but its changes count as known.

**Cost.** After a restore, plain tables that lack a switch or span several batches need `--full-tables`. There are three new marks between a
feed and the analyzers, which are therefore upgraded first. The log has one new mark and one new entry, from analysis version 13 on.
