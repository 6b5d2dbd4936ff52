# final-2: `paths` omits the route to a part of a host's prefix

**Found by** an independent model testing the latest fixes.

**How it showed.** Host h1 has 10.0.1.0/24. A rack has a default route over one spine, and 10.0.1.128/25 over another. `paths` from h0 to h1 listed only the first spine's links, although `trace` uses both.

**Cause.** `PathEnd.listAddresses` took the first address of each prefix. Since the fix of partial-host-route a prefix can have several destination classes, so this was a regression of that fix.

**Fix.** A name stands for the host's address ranges, and each destination class in a range is searched. A range's share is divided evenly among its
distinct sets of paths, so it does not depend on which classes a node has kept from earlier views.

**Test.** `PathsApiTest.listsTheLinksOfARouteToAPartOfAHostsPrefix`. The reproduction passes on real processes.

**Cost.** A request that names a host with a prefix sorts the prefixes of all hosts.

## The same mistake elsewhere

Found by reading the other users of a host's address, and by running the detector's tests with a second address for each host.

| Code | Mistake | Fix | Test |
| --- | --- | --- | --- |
| `PossiblePaths.createKey` | The localization traced slow flows again with one address of each host, whichever the flow had. After a drain, it did not recognize the flows that had left the faulty uplink, and the healthy uplink got an alarm | If any host has several addresses or a prefix, an outlier carries its addresses | `ReroutedFlowsTest.tracesTheEarlierPathWithTheAddressesOfTheFlow` |
| `RouteProbes`, `Detours` | Random flows used one address of each host. If that had no route, a blackhole under packet sampling got no alarm | They draw from all of a host's prefixes | `MissingTrafficTest.raisesAnAlarmForABlackholeIfOneAddressOfEachHostHasNoRoute` |
| `CounterPoller`, `trace` with a name, `TopologyChange` | The first address of a host's prefix can be in a longer prefix of another host. That host then got the counters or the trace | `Topology.getHostAddress` returns an address that belongs to the host | `CounterPollerTest.keepsTheCountersOfAHostWhosePrefixBeginsWithAnotherHostsAddress`, `BundledTopologyTest` |

In such inventories a retained outlier takes 32 more bytes, and an exchanged one about 16 more for IPv4. Other inventories are unaffected.

A host's prefix that contains a VTEP address would give overlapping destination classes. The inventory's check already refuses it, which
`BundledTracingTest.refusesAVtepAddressWithinAHostsPrefix` now shows.
