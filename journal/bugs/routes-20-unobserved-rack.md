# routes-20: grants separated two racks if one was unobserved

Found by an independent model testing routes, drains and maintenance.

Four grants left no common plane for two racks.

**Cause.** Only racks that healthy links reached were protected, and a rack in maintenance or with unknown routes has none.

**Fix.** `UpDownPaths` also checks the paths over doubted links.

**Tests.** `DrainObserverTest.keepsAPathToARackInMaintenance`, and `DrainGrantPropertyTest`.

The design, its failed variants and its costs are in ../decisions/drain-proof.md.
