# resumed-standby: Switches that a resumed standby had not stated stayed known

**Found** by a model reviewing the fix of routes-17.

**Symptom.** A standby that was resumed in the middle of its input, or that had plain tables, took over. A switch that its source did not
reach kept the primary's last routes as known, and missed every later change.

**Cause.** A takeover reset the unstated switches only if the input began with a mark for each switch that it named.

**Fix.** The takeover of every live standby resets the switches that its input has not named. A plain line shows that the standby follows
its switch, so the primary's table is kept for that one, unless there is none or the input begins after the cluster's watermark.

**Equal inputs.** A standby that resumes the primary's own log at a watermark has the same lines as an independent one that is resumed after
its `unknown` line for a quiet switch. The first needs that switch known, and the second unknown. The fix of feeds-4 chose known, which is
wrong for the second. Unknown is never wrong, so that fix is undone. A sender that takes over without having seen an active writer is still
taken for a restart of the same feed.

**Test.** `TakeoverTest` and `RouteTakeoverPropertyTest.knownRoutesAreTrueAfterResumedStandbysAndRestores`, which passes 150 seeds.
`TakeoverTest.standbyResetsUnstatedSwitchesWhereverItsInputBegins` had asserted the choice of feeds-4.

**Cost.** After the takeover of a resumed standby, quiet switches are unknown until their next snapshot.
