# states-2: a drain stayed marked as removed after its cable had returned

**Found by** an independent model testing the second fixes of drains.

**How it showed.** A granted cable was absent from one inventory with consecutive ids. After its return, the repeated request got 409. This came from the fix of grants-3.

**Cause.** Nothing took the mark off the stored id.

**Fix.** The drain takes its id back when the other cable gives it up.

**Tests.** `RenamesTest.drainOfARemovedCableDoesNotFollowTheCableThatTakesItsId`. Its last assertion expected the mark to stay. It now expects the mark during the absence, and the id afterwards.
