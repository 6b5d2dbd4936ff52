# ids-5: renaming all devices while renumbering the links took 156 s

**Found by** an independent model testing the fixes of states-6 and states-11, which caused it. No release has it.

**How it showed.** With 237,568 links and no addresses on the upper switches, `PUT /topology` took 156 s, against 3.8 s before those fixes.

**Cause.** Every link mapped its devices again, and mapping a renamed switch reads all of its ports.

**Fix.** `TopologyChange` caches the mapping of renamed switches, and its own reversal. The same request took 5.2 s in one run.

**Test.** None, because only the duration changed.
