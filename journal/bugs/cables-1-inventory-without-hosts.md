# cables-1: under packet sampling, an inventory without hosts made every window fail

**Found by** an independent model testing changes of the inventory on a running node.

**How it showed.** A node with sFlow accepted an inventory without hosts. Each window then failed with `IllegalArgumentException: bound must be positive`, and its records were not counted. a712c322 has the bug too.

**Cause.** No record could be traced, so the traffic of every link dropped. `RouteProbes` checks whether the routes explain a drop, and drew the ends of its probes from zero hosts.

**Fix.** A topology without hosts has no probes. No probe then crosses a link, and a drop on a link without probes raises no alarm. The analyzer's only other draw of a host, in `Detours`, starts from the traced flows of hosts.

**Cost.** None. Topologies with hosts have the same probes as before.

**Tests.** `MissingTrafficTest.namesOnlyALaterBlackholeAfterAnInventoryWithoutHosts` failed before the fix.
