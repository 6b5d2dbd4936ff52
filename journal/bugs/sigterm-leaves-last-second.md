# SIGTERM left a relay's last second unsent

Found by an independent model testing recorded client histories.

**Symptom.** Records received 0.3 s before SIGTERM were `late` when the relay started 20 s later.

**Cause.** They were spooled, but the sender was closed first, and their window waits only 10 s.

**Fix.** A stopping relay forwards the rest of its spool and waits for the receipts.

**Cost.** A stop takes 1 s longer if the cluster is unreachable.

**Test.** `ForwarderTest.flushDeliversMessagesThatWaitForTheNextSecond`.
