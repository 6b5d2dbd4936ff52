# answers-1: a grant overloaded a host's other cable with outside traffic

**Found by** an independent model testing drain grants on a running node.

**How it showed.** A dual-homed host talked to addresses outside the inventory, with 58% and 62% load on its cables. One cable was granted "at about 37% load", and the other reached 127%.

**Cause.** `DrainLoads` added the load without a path only to links between switches.

**Fix.** The outside traffic of a multihomed host is divided among its cables. Above a tenth of a cable's speed, it also enters the host's mean of two minutes. The same request is now refused at 123%.

**Tests.** `DrainGrantPropertyTest.noGrantFillsALinkWithOutsideTraffic` failed before the fix, on each of its seeds.
