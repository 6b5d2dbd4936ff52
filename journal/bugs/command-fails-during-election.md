# command-fails-during-election: a command failed when the leader restarted

**Found by** an independent model testing the operator's tools.

**How it showed.** `topology load` exited with 1 at 12 of 13 restarts of the leader, although it had the URLs of a running majority.

**Cause.** A change of term fails the pending proposals, so every node answers 503 within a second. The client asked each node once.

**Fix.** After a 503, commands repeat the same request for 15 s. Each request has an id, a revision or a sequence number, or is otherwise idempotent. A pending `drain request` is thus repeated after the node's wait of 25 s. `status` and `doctor` still report an outage at once.

**Cost.** Without a majority, a command fails 15 s later.

**Test.** `CommandRetryTest`. On three real nodes, 112 of 112 loads succeeded during 49 restarts, with SIGTERM and with SIGKILL.
