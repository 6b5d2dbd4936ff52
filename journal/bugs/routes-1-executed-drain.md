# routes-1: the load of a drain that was just executed vanished

Found by an independent model testing routes, drains and maintenance.

A second uplink was granted "at about 73%", and went to 102%.

**Cause.** Only the group's present members were summed, and the flows that the route change made ambiguous counted nowhere.

**Fix.** `DrainLoads` counts ambiguous flows and those of withdrawn links as load without a path. A rack's recent total needs no routes at all.

**Tests.** `DrainLoadsTest.countsTheLoadOfALinkThatWasJustDrained`, and `DrainGrantPropertyTest`.

The design, its failed variants and its costs are in ../decisions/drain-proof.md.
