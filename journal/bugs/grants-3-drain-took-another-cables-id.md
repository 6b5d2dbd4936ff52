# grants-3: a drain took another cable's id while its own was absent from the inventory

**Found by** an independent model testing the fixes of drains.

**How it showed.** A granted cable was missing from one inventory with consecutive ids, and returned in the next. The drain's `link` named another cable in both. The second half came from the fix of tools-2.

**Cause.** The stored id was renamed as text, although it had passed to another cable.

**Fix.** Every answer and delivery takes `link` from the drain's cable in the present topology. An id that has passed to another cable is marked as removed, and follows no further rename.

**Tests.** `RenamesTest.drainOfARemovedCableDoesNotFollowTheCableThatTakesItsId` and `DrainTargetTest.neverHasTheIdOfAnotherCable`.
