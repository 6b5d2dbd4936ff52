# routes-3: links in maintenance and unequal speeds overstated the capacity of the next tier

Found by an independent model testing routes, drains and maintenance.

A grant took two upper links from 73% to 107%.

**Cause.** The capacity above was the sum of the speeds of all links without a grant.

**Fix.** One set of unavailable links serves every tier, and each link is checked against its own speed.

**Tests.** `DrainSafetyTest.countsNoImpairedLinkAsCapacityInTheTierAbove`, and `DrainGrantPropertyTest`.

The design, its failed variants and its costs are in ../decisions/drain-proof.md.
