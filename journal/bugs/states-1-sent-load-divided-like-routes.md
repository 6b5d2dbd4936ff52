# states-1: the outside traffic that dual-homed hosts send was divided like the routes toward them

**Found by** an independent model testing the second fixes of drains.

**How it showed.** With export from spines only, and three of a rack switch's six uplinks drained, a request was granted "at about 56%", and the rest reached 102%. This came from the fix of grants-1.

**Cause.** A host divides what it sends evenly, however many uplinks its switches have.

**Fix.** `SwitchShares` divides sent traffic evenly among the switches that have an uplink. The same request is now refused at 102%.

**Tests.** `SwitchSharesTest`.
