# A new disk waited for five minutes after a window had committed

A stated limit of [an earlier fix](partly-stored-segment-keeps-disk-unready.md), reproduced in the simulation only.

**Symptom.** A disk was replaced while a window with a partly stored segment was open. The window committed without that segment, but the node answered 503 until its next check, up to five minutes later (C8).

**Cause.** Only the timer and a change of the absent members started another pass.

**Fix.** So does the commit of the oldest awaited window, if it was open at the start of the pass.

**Cost.** One more pass for each such window.

**Test.** The fix of [known-37](known-37-open-window-keeps-disk-unready.md) has replaced this rule and its test.
