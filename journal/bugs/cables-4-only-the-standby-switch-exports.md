# cables-4: an overloading drain is granted if only the hosts' standby switch is an exporter

**Found by** an independent model testing drains on a running node.

**How it showed.** The spines export. Of the hosts' two switches, only the standby has export in the inventory, and it has nothing to export. A drain was granted "at about 3%" and filled uplinks to 103%, in 2 of 2 runs. The manual asks for export on every switch of a host, but the load should be unknown without it. a712c322 grants it too.

**Cause.** `MeteringPoints.isExportedAtSource` is true if any switch of the host exports, so the spines' records do not count as load.

**Fix.** If the inventory gives export to some switches of a host, `DrainLoads` takes the load of its other switches for unknown. Scoring does not read this. On a running node, the request now gets 409, "Its load is not known".

**Cost.** Drains at and above such a switch are refused, even if it is the idle standby. If more than 5% of the hosts have such a switch, all drains are refused. No check for this inventory was added to `waveline doctor`, to which the refusal refers.

**Tests.** `DrainGrantPropertyTest.noGrantFillsAnUplinkIfOnlyTheStandbySwitchExports` failed before the fix, with and without ingress interfaces.
