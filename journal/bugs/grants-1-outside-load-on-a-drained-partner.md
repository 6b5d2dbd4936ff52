# grants-1: half of a rack's outside traffic counted on a switch whose uplinks were drained

**Found by** an independent model testing the fixes of drains.

**How it showed.** A dual-homed rack mostly received from outside addresses, and its second switch had no uplinks. A request was granted "at about 62%", and the remaining uplinks reached 108%. This came from the fix of answers-2.

**Cause.** The load was divided evenly among the host's switches, whatever the routes.

**Fix.** `SwitchShares` divides it as the upper switches' routes do. The same request is now refused.

**Tests.** `SwitchSharesTest`.
