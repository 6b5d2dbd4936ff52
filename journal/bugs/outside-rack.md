# outside-rack: a grant can fill the uplinks of a rack that does not export, and has outside addresses

**Found by** an independent model testing the fix of states-8 on random fabrics. It was not run on a node.

**How it showed.** Only tier 2 exported, without ingress interfaces, and hosts used addresses outside the inventory. A request was granted "at about 45%", and the rack's other uplinks reached 117%.

**Cause.** Neither the address nor an interface shows which rack such a flow comes from, so it counts on no rack's uplinks.

**Open.** The fix of states-8 covers records from tier 2 that have the interface. Without one, the worst case puts all outside traffic on every rack below the exporter, which would refuse nearly every drain. That was not tried.

**Tests.** `DrainGrantPropertyTest.noGrantFillsALinkOfAnOutsideAddressWithoutIngressInterfaces` is expected to fail.
