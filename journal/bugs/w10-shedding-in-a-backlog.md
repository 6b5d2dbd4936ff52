# W10: an owner shed windows that fit its buffer

Found by an independent model testing recorded client histories.

**Symptom.** After an outage of 30 s, windows of 12.5 MiB lost about a million records in a buffer of 16 MiB.

**Cause.** A faster relay filled half of the buffer with later windows, and the oldest was shed from the other half on.

**Fix.** A window is shed only when it alone reaches the limit. The later windows cannot be evicted instead, because watermarks already
rest on their receipts, and a restarted owner cannot know how much to reserve for the oldest.

**Cost.** Messages can briefly take 1.5 times the limit, which is at most three eighths of the heap beyond the reserve.

**Test.** `PipelineTest.shedsNothingOfAWindowThatFitsWhileLaterOnesHoldHalfOfTheMemory`.
