# last-2: a drain keeps the former port of its cable

**Found by** an independent model testing changes of the inventory.

**How it showed.** A drained cable returned on other ports, and its drain followed. It then left, and returned on those ports under another id. The drain kept the former id, and other requests got 409 until it was released.

**Cause.** From reading the code: a drain stores the ifindex of its request, and only its id follows the cable.

**Fix.** None was tried. It needs a command that changes a drain's port. The error is on the safe side, since it only refuses.

**Test.** `AbsentCablesTest.drainFollowsAMovedCableThatReturnsUnderAnotherId` is expected to fail.
