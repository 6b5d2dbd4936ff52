# routes-11: the links between regions were not checked

Found by an independent model testing routes, drains and maintenance.

A grant "at about 15%" took them from 73% to 108%.

**Cause.** The moved traffic was followed only to other tiers.

**Fix.** `TrafficShift` follows links within a tier as well.

**Tests.** `DrainSafetyTest.checksTheLinksWithinATier`, and `DrainGrantPropertyTest`.

The design, its failed variants and its costs are in ../decisions/drain-proof.md.
