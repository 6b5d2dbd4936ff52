# Large route batches at several analyzers passed the route limit together

Known from the design of the limit (route-upload-memory.md).

**Symptom.** Three analyzers with heaps of 256 MiB each got 890,000 other routes at the same moment. One such batch fits, and all three were accepted.

**Cause.** Only the proposer compared a batch with the history, and it does not know what other nodes are proposing.
Its measurement also counted the last batch as pending, at half of its size, until a window or the next batch applied the watermark.

**Fix.** The state machine sums the growth of large batches. `AppendLargeRoutes` states the sum up to which its proposer had room, and is refused beyond it.
The feed is told to repeat the batch, which is then measured: other routes get the final refusal, and a redundant feed's are accepted.
Refusing after any other large batch was rejected, since regions that fit together would wait for each other. The measurement applies the watermark first.

In the same case one batch is now accepted, and two get 503 and then 400. Three equal batches are all accepted, two after a 503.

**Cost.** Command type 43, and one more number at the end of the state. Logged commands keep their effect, and a state without the number has 0.
Builds without the type cannot share a cluster with this one once it is logged; the upgrade from d35e9d7 is a full stop in any case.
Batches below 1/32 of the limit remain unconditional, so the limit can be passed by those that other nodes have admitted and this one has not applied.

**Tests.** `RouteCapacityTest.admitsOneOfTwoLargeBatchesThatReachDifferentNodesAtOnce`, which now applies both commands to one state, and the two tests after it.
