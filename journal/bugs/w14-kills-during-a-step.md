# W14: four kills during a step discarded its window

Found by an independent model testing recorded client histories.

**Symptom.** A node was killed four times while it prepared a step. The window was published as failed, and its records were `late`.

**Cause.** A step's marker file showed only that the process had ended, which was taken for a lack of memory.

**Fix.** A marker counts only if the JVM ran out of heap. `-XX:+ExitOnOutOfMemoryError` runs no Java code, but it does run the command of
`-XX:OnOutOfMemoryError`. The launcher does not know the data directory, so the node keeps `steps/out-of-memory` open, and the command finds
it among the process's descriptors. A higher limit on kills would only have moved the loss, and notifications of the garbage collector
miss a single large allocation.

**Cost.** It needs Linux's `/proc`, `find` and `truncate`. step-killed-every-time.md covers the other ends of a process.

**Tests.** `StepFailureTest.skipsNothingAfterRepeatedKillsDuringAStep`, `NodeExitTest.recordsOutOfMemoryInTheOpenFile`.
