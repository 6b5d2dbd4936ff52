# routes-22: a rename released an open drain

Found by an independent model testing routes, drains and maintenance.

After a host was renamed its drain ended, and its last cable was granted.

**Cause.** `DrainTarget.findLink` needed both devices' names.

**Fix.** It follows the port of the device that keeps its name, or else the id together with the ifindex. A cable whose id and both devices change at once is still lost.

**Tests.** `DrainTargetTest`, and `DrainGrantPropertyTest`.

The design, its failed variants and its costs are in ../decisions/drain-proof.md.
