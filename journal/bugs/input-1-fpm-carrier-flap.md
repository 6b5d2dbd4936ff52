# input-1: After a carrier flap, FPM reported a next hop that the kernel had dropped

**Found** by an independent model testing the connectors.

**Symptom.** With FRR 8.4.4 and its default groups, one of three cables lost carrier for 0.5 s. The kernel then used two cables for good, and 51
of 120 packets took another cable than their `exact` trace.

**Cause.** Linux deletes an interface's next hops at a loss of carrier, and removes them from their groups. Zebra installs the next hop again,
and reuses the group without installing it. After a flap of under 10 ms it installs only the connected route's next hop.

**Fix.** FPM announces each installation, so a next hop that is announced again was deleted in between. `KernelNextHops` makes its groups
unknown until they are announced again. The repeated next hop of a connected route does the same for the gateways on its interface. Changing an
interface's MTU, alias or addresses repeated no next hop that a route used.

**Rejected.** Publishing the group without that member would be right for Linux, but wrong where a chip forwards.

**Remains,** under known-18. The table of a new connection lists zebra's groups, so it equals that of a switch that has had no flap.
That switch must be known with all members, and FPM has no request by which the connector could read the kernel's table.
`FpmSourceTest.knowsNoGroupThatLostAMemberBeforeTheConnection` is an expected failure.

**Test.** `FpmSourceTest.groupIsUnknownAfterACarrierFlapUntilZebraInstallsItAgain` and
`routeIsTheKernelsOrUnknownThroughCarrierFlapsAndReconnections`. With real FRR, the reproduction passes with BGP and with static routes.

**Cost.** Such routes stay unknown until zebra replaces their group. The manual now gives the configuration without groups.

## Multicast routes: ruled out

Zebra's multicast table had three connected routes, and a new connection got the one that was checked only once, from the unicast table. Two
configured `ip mroute` lines gave no route message, but zebra did not list them either. In zebra's source, `rib_install_kernel` returns for any
table but the unicast one before it selects the route for the forwarding table.
