# W85: `ReleasedDataTest` depended on a free port

Found by an independent model testing a fresh clone.

**Symptom.** The test timed out once outside a network namespace.

**Cause.** Probably W7: the archive's saved placement names 127.0.0.1:21101, and its relay connected to whatever listened there.

**Fix.** A relay does not connect to the nodes of a placement that has no saved history id (w07-foreign-cluster.md).

**Cost.** That of [W7](w07-foreign-cluster.md).

**Test.** The case without a saved history in `RelayTest.usesSavedNodesOnlyWithTheSameConfigurationAndHistory`.
