# ended-successor: A derived feed that ended behind the cluster left its predecessor's routes

**Found** by a model reviewing changed tests. It is a regression of the fix of routes-18, and was shown in a unit test.

**Symptom.** The predecessor had derived routes from the first of three events with one time. The successor had all three, and ended before
the cluster's watermark. The routes stayed those of the first event.

**Cause.** The three events together left one prefix unchanged, so the successor had no line for it. A writer that is behind resets nothing.

**Fix.** `routes derive --live` ends with a snapshot of every switch, which has the stated time of its latest event. It replaces what was
derived from those events, and no route of a later one.

**Rejected.** Snapshots at the successor's watermark lose against those of a predecessor that has fewer events and ended later. Restating
every input as snapshots in `routes send` would let a repeated file revert a late line.

**Test.** `DerivedTakeoverTest.tiedEventsApplyIfTheSuccessorEndsBehindTheCommittedWatermark`.

**Cost.** A live feed that ends prints its tables once more.
