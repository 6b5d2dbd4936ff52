# ids-1: a drained cable that returned on another port was never found again

**Found by** an independent model testing the fix of states-10, which caused it. No release has it.

**How it showed.** A drained uplink left the inventory, and returned with its id on another port of its spine. Its drain stayed `drained` as `rack0-spine0 (removed)`, and every later request got 409.

**Cause.** Any added cable with a drain's id counted as another cable, unless it had the drain's port of the upper device.

**Fix.** `ReturnedCables` compares an added cable with the topology at the drain's request. The drain follows a cable between its devices that has its id or one of its ports, unless that was another cable then.

**Cost.** Such a change loads the topology of the request, perhaps from the archive, and uses the previous topology if it cannot.
A member of the bundle that was not in that topology and takes the unused id passes for the drained cable, as in earlier releases.

**Test.** `AbsentCablesTest.drainFollowsACableThatReturnsOnAnotherPort`.
