# feeds-6: After a restore, a resumed `routes send` withdrew routes in force

**Found** by an independent model testing route feeds.

**Symptom.** A sender had resumed its log and kept running through a restore. Its changes replaced whole tables, and a trace was exact over
the default route.

**Cause.** Each device's first plain lines were swept as its table unless the input had a snapshot.

**Fix.** A writer sends no sweeps if its input begins with a watermark, or if it followed another writer and the cluster has since been
restored. The restored routes that it has not stated stay unknown.

**Remains** as `resumed-after-restore`. A sender that is started after the restore, at a change, equals a feed whose plain table has that
one route. The manual promises that such a table replaces the restored one, so it is still swept. A route that is in neither the backup nor
the resumed input is also missing until the next table.

**Test.** `RouteWriterTest`, with an expected failure for the remainder.

**Cost.** Such a feed needs `--full-tables` or snapshots to withdraw restored routes that it never names.
