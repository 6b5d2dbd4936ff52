# A fault on an untraceable path was reported as a slow rack switch

**Found** as the known issue `missing-switch-routes`: the feed lacked a spine's routes, a rack's link to it was slow, and the findings named the rack switch.

**Cause.** Untraceable flows count only on their host links, so all hosts of the rack were slow, and they outvoted its healthy uplinks.

**Fix.** If the rack's traced uplinks are healthy and all traces end at a switch above it, that switch's links are published as a `link_set`. The summary names the uplink and the missing routes.

**Rejected without a trial.** Discarding untraceable flows would hide this fault, and those of host links wherever routes are missing. Counting their traced first hops would put the fault's other direction on healthy uplinks of other racks.

**Cost.** The fault gets no alarm until the routes return.

**Test.** `WrongInputsTest.blamesNoSwitchForAFaultOnAPathThatTheFeedLacks`.
