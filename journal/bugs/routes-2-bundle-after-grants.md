# routes-2: a bundle member's drain ignored the traffic of other grants

Found by an independent model testing routes, drains and maintenance.

A member was granted "at about 70%", and its sibling went to 105%.

**Cause.** Bundles had a projection of their own, which read only their present load.

**Fix.** `LoadProjection` moves the traffic of every unavailable link first, for all kinds of link.

**Tests.** `DrainSafetyTest.movesTheTrafficOfGrantedBundlesOntoTheMembersOfOthers`, and `DrainGrantPropertyTest`.

The design, its failed variants and its costs are in ../decisions/drain-proof.md.
