# routes-4: A resumed feed withdrew routes that were in force

**Found** by an independent model testing route feeds.

**Symptom.** A feed resumed 5 s before its last watermark, repeated one change of a switch, and sent a snapshot 40 s later. In between, the
cluster had only the changed route, and traced flows exactly over the wrong spine.

**Cause.** The later snapshot made the takeover reset the switch, and the first plain line was then swept as its whole table.

**Fix.** A takeover resets a switch only if the input determines its routes at that time. Only a snapshot ends such a reset, and an input with
snapshots sends no sweeps. A stream that resumes inside a snapshot was refused. The end of that snapshot is now a mark that changes nothing if
the cluster has the snapshot, and otherwise makes the switch unknown.

Before its first snapshot, a resumed input looks like plain tables. feeds-6-restore-after-resume-withdraws-routes.md has that case.

**Test.** `TakeoverTest` and `RouteTakeoverPropertyTest`.

**Cost.** After a restore, a feed that mixes plain tables with snapshots leaves the routes that its plain tables omit unknown.
