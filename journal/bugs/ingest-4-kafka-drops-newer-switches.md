# ingest-4: after a restore, the Kafka connector dropped the records of switches that the backup lacked

**Found by** an independent model testing the connectors.

**How it showed.** Two of four leaves were added after the backup. The inventory was loaded again 20 s after the restore, before the routes, so it applied
to all unpublished windows. 1,880 records in Kafka never counted, and four windows were incomplete.

**Cause.** `DatagramForwarder` took the backup's list of switches at once, and dropped the others as `unknown_exporter`. Only the relay had
[`FormerExporters`](restore-drops-newer-switches.md).

**Fix.** Both share that class. The connector has no disk, so its resume point holds the lists, and a successor accepts the same switches.

**Cost.** Each resume point grows by the list of switches, and for a while after a restore by two. Earlier releases ignore the added bytes.

**Test.** `AcceptedExportersTest`, and `DatagramForwarderTest.keepsTheSwitchesOfAnotherHistory`.
