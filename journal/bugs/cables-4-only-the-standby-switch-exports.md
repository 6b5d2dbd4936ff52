# cables-4: an overloading drain is granted if only the hosts' standby switch is an exporter

**Found by** an independent model testing drains on a running node.

**How it showed.** The spines export. Of the hosts' two switches, only the standby has export in the inventory, and it has nothing to export. A drain was granted "at about 3%" and filled uplinks to 103%, in 2 of 2 runs. The manual asks for export on every switch of a host, but the load should be unknown without it. a712c322 grants it too.

**Probable cause.** `MeteringPoints.isExportedAtSource` is true if any switch of the host exports, so the spines' records do not count as load.

**Still open.** No fix was tried, and no test shows it.
