# A resumed leader was ready with old state

Found by an independent model reading the code, and reproduced in the simulation only. A leader that was paused for 30 s and replaced was ready again when it resumed.

**Cause.** A response that had waited through the pause was dated by its arrival, and renewed the majority before the periodic check noticed its loss.

**Fix.** A leader that has had no majority for the heartbeat timeout ignores responses, and steps down at the next check.

**Cost.** A leader that is paused for 3 s now always steps down; before, that depended on the order of two tasks.

**Test.** `ControlLogTest.resumedLeaderIgnoresResponsesFromBeforeItsPause`.
