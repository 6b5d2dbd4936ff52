# states-10: a drain moved to a sibling that returned with its former id

**Found by** an independent model testing the states of links and drains.

**How it showed.** Two members of a bundle left an inventory with consecutive ids, and the healthy one returned first, with the drain's former id. The drain then named that member for good, and was `verified` while its own cable was down.

**Cause.** The fix of states-2 gave a drain its id back whenever the other cable gave it up. The renames did not include added cables, so one could take that id unnoticed.

**Fix.** From log version 15 on, the renames of a change include absent cables. One that leaves while its id is taken is renamed after its port, as in `agg0:11 to tor2 (removed)`. An added cable is renamed from that name,
if a maintenance, a mute or a drain refers to it or to its id. The command's format is unchanged.

**Cost.** A drained cable that returned on another port of its upper device counted as removed, until the fix of ids-1. A member that leaves in the very change in which an added member of the same bundle
takes its id cannot be told from a correction of its ifindexes, and the drain follows the id.

**Test.** `AbsentCablesTest.drainNamesOnlyItsCableWhileMembersLeaveAndReturn`, which compares the drain with the true cable in random inventories, except for that last case.
