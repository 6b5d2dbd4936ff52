# inlets-3: `analyze` of a topic's export refuses the second run of a rebooted sFlow agent

**Found by** an independent model testing the connectors with a real broker.

**How it showed.** An agent sent 40 datagrams a second for 30 minutes from its boot, rebooted, and sent for another 30 minutes. A cluster counted all
144,000 records of the topic. `analyze` of the exported hour counted 88,390, and 279 of its 720 windows were incomplete. Without the reboot, both counted all.

**Cause.** The connector gives each datagram a lease token, and `TopicExport` gives it none. Without a token, the analysis refuses the repeated
numbers whose hashes it no longer has, although `SflowCopyFilter` has already removed all copies. The offline analysis also ignored every token.

**Fix.** `TopicExport` gives each datagram a token of its capture time, with the history id 0. An offline analysis has that id, and applies the
same rules as a cluster. These tokens are not valid in a cluster, and a cluster's are not valid offline, so earlier files keep their results.

**Cost.** Eight bytes for each exported sFlow message, before compression. Captures and the export of a relay's spool still have no valid tokens.

**Test.** `TopicExportTest.analyzesBothRunsOfARebootedSflowAgent` failed before. `AgentLeasesTest.acceptsATokenWithoutAHistoryOnlyInAnOfflineAnalysis`.
