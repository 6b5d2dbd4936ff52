# answers-2: all outside traffic of dual-homed hosts counted on one of their switches

**Found by** an independent model testing drain grants on a running node.

**How it showed.** A rack switch with four uplinks at 75% was granted "at about 37% load", and the other three reached 99% to 111%. Its partner was refused at a supposed 100%.

**Cause.** `OutsideScan` and `ExcludedFlows` credited a flow without a path to the host's lowest switch.

**Fix.** The flow counts on its exporter if that is one of the host's switches, and is otherwise divided among them as grants-1 describes. Both requests are now refused, at a projected 102% and at the link's own 82%.

**Tests.** `DrainGrantPropertyTest.noGrantFillsALinkWithOutsideTraffic`.
