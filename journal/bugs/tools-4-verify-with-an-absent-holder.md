# tools-4: `members verify` approved the replacement of a stopped node that had the last good copy

**Found by** an independent model testing the operator's tools.

**How it showed.** Nodes 0 and 2 had the copies. Node 2 was stopped, and a file of node 0 was damaged. The command printed "verified", and emptying node 2 lost acknowledged records.

**Cause.** A repair that found no source ended as complete, and the endpoint took readiness for a finished repair.

**Fix.** A pass records which members it could not ask. While a disk has damage and such members exist, the endpoint answers 409 and names them. A lost file stays recorded across restarts until a pass has asked every member.

**Cost.** With a damaged disk and a dead member, the command fails until that member is replaced or removed, although other members may have had every copy.

**Test.** `CopyRecoveryTest.verificationFailsWhileAnAbsentMemberHasTheOnlyGoodCopy`.
