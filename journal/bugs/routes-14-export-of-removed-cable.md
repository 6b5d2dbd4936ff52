# routes-14: `routes export` wrote a file that `analyze` refused

**Found** by an independent model testing routes.

**Symptom.** After a cable had left the inventory, the export still named its ifindex, and `routes check` exited with status 2.

**Cause.** The export selected the present inventory's switches, but not its links.

**Fix.** A route with a next hop that the inventory lacks is exported as unknown, with the remaining members. Leaving the member out would
move other flows, because the hash depends on the size of the group.

**Test.** `UnknownRoutesTest.exportedRouteOverARemovedCableIsUnknown`.

**Cost.** `analyze` leaves out the flows of such a route, which the cluster traced with its former inventory.
