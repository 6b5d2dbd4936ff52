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

## The backup of an earlier release

**Found** by reading the fix of resumed-after-restore, and reproduced in the cluster simulation.

**Symptom.** A backup of analysis version 12 was restored, and one member stopped right after the founding. The changes of a resumed feed then made
their switch known. With all members running, a switch that was unknown in the backup also became known by a change.

**Cause.** The restored cluster took the rules of its log from the backup. The restore entry itself always had the old rules, and later entries
had them until every member had been seen.

**Fix.** A restore begins a new history. Unless a live member is older, the leader activates its own version in the snapshot that it
proposes. No format changes.

**Test.** `RestoreOfEarlierVersionTest`. Two of its three cases failed before. On real processes, a switch that was unknown in a backup of
release a712c322 had an exact trace after one change. It is now ambiguous until its snapshot.

**Cost.** An analyzer with an older release that is absent during the restore exits with status 2 when it starts, as after any upgrade. A restore on mixed
releases keeps the old rules until all members are upgraded.

## input-5: no fix is possible

The backup has one default route for each rack. A new `routes send` without `--full-tables` begins after the backup, with one plain line for each
rack's default route. These situations give the sender and the cluster the same bytes at the same times:

1. The feed has restarted and printed its whole tables. The racks should be known.
2. The feed resumes its log where a spine changed state. Before that line and after the backup, a rack gained a longer prefix. If the racks
   count as known, its flows are traced exactly over the wrong uplink.

Two more rules were considered. Comparing the lines with the backup fails if the spine went down after the backup and now returns, because the
changes then repeat the backup's routes. It also rejects real tables once a prefix has been withdrawn since the backup. Taking an input that begins after the restore for
a new feed fails if the feed was down and continues with changes, which is what the reproduction of refeed-2 does. Only the feed can tell the
situations apart, by snapshots or `--full-tables`.
