# known-22: after a step fails even without records, digests differ from those of `analyze`

**Found by** a review of the project's stated limits.

**How it shows.** A window's step fails in eight attempts, the last four without any message. The cluster then discards the detector's part of the
checkpoint, and all later digests differ from those of an `analyze` in which the step does not fail.

**No fix is possible while the cluster publishes.** The digest that `analyze` gives is the result of the step on that checkpoint, which is the
computation that fails on every node. These situations give the leader the same reports:

1. A bug makes the step fail on this checkpoint for good. Only a reset lets the cluster publish again, and `analyze` has no result to agree with.
2. The step fails only on these machines, for example for lack of memory. Waiting for the operator would keep the digests of a larger `analyze`.

Waiting in both would stop all alarms for a bug that a reset cures, so the cluster resets. All nodes still agree, the window states its `failure`, and
`verify` reproduces it and the later windows from their stored input checkpoints.

**Test.** `StepFailureTest.hasTheOfflineDigestsAfterAStepFailsWithoutRecords` is expected to fail.
