# routes-18: Sending a file of snapshots again reverted every newer change

**Found** by an independent model testing route feeds.

**Symptom.** After the same file of tables was sent a second time, `trace` was exact over the file's old route for good.

**Cause.** Every run of `routes send` is a takeover, and it reset the stated times even if its input ended before the cluster's watermark.

**Fix.** A writer that has not passed that watermark resets nothing, so stated times decide. It restates its input with the resets in the first
batch that passes the watermark.

**Rejected.** Never resetting for a writer that starts behind would keep the switches known that a lagging standby has not reached.

**Test.** `TakeoverTest` and `RouteTakeoverPropertyTest`. `DerivedTakeoverTest.successorAppliesTiedEventsOfParallelCables` advanced the watermark without its
writer, and now does so with the writer's next batch. Its assertions are unchanged.

**Cost.** A writer that takes over while it is behind sends its tables twice.
