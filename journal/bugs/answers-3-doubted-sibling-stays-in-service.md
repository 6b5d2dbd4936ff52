# answers-3: a grant overloaded a sibling that was in doubt but still in service

**Found by** an independent model testing drain grants on a running node.

**How it showed.** A bundle had two members at 52% each. With an alarm, an advisory or a present or scheduled maintenance on one, the other was granted, and the first reached 110%. Without any of those, the request was refused.

**Cause.** A link that is no spare capacity was assumed to be down, so the bundle's traffic moved to other bundles in the projection. That it stays in service was never checked.

**Fix.** `ReservedLinks` also projects the loads with each such parallel link staying in service, and with all such links staying. That includes granted links whose drain has not been seen.

**Cost.** An assessment beside such links computes up to one more projection for each of them.

**Tests.** `DrainGrantPropertyTest.noGrantFillsASiblingThatStaysInService`. Seeds 15, 17 and 19 failed before the fix.
