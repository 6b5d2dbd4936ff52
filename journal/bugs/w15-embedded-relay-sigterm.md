# W15: an embedded relay lost datagrams on SIGTERM

Found by an independent model testing the relay.

**Symptom.** Up to 50 ms of datagrams were missing from the spool of a node that was stopped with SIGTERM.

**Cause.** Only the standalone relay had a shutdown hook.

**Fix.** A node has the same hook for its relay. It delays the exit by a sync of the spool.

**Cost.** That delay was not measured.

**Test.** `NodeExitTest.closesTheEmbeddedRelayOnSigterm`.
