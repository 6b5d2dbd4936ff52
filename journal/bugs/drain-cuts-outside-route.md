# The only next hop of a default route was safe to drain

**Found by** an independent model testing the fix of W70. A rack routed 10.0.0.0/8 over four uplinks and 0.0.0.0/0 only over the faulty one,
whose alarm had `safe_to_drain` true.

**Cause.** Routes that select no host of the inventory counted only for links that no other route used.

**Fix.** `DeviceTable` keeps their groups, and each must keep two healthy links like any other group.

**Cost.** Fewer links are safe to drain. Speed was not measured.

**Test.** `DrainSafetyTest.countsTheGroupOfARouteToOutsideNetworks`.
