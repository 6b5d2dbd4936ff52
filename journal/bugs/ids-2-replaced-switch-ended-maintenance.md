# ids-2: replacing the switch of dual-homed hosts ended the maintenance of their cables

**Found by** an independent model testing the fixes of states-6 and states-11, which caused it. No release has it.

**How it showed.** A rack switch got a new name and address, and all link ids and ifindexes stayed. A link's maintenance became `tor2:1 to host16 (removed)`, and the link raised an alarm during it. Moving the cable to another switch did the same.

**Cause.** No port of a host with several cables identified a cable, even if its ifindexes differed.

**Fix.** A host's port identifies a cable unless another cable of that host has the same ifindex. If the id is in both inventories, even such an ifindex makes the row an edit, unless either cable is in the other inventory under another id.

**Cost.** If a host's cables share an ifindex, an alarm ends when its cable leaves the inventory and returns on another switch.

**Tests.** The rows from `moved host cable` on in `WatchlistTopologyTest`, which test the comparison that maintenance also uses.
