# links-3: `export-skipped` of a topic filtered a past period by the present inventory

**Found by** an independent model testing the connectors with a real broker.

**How it showed.** After a switch got another address, the file had 5,040 of 7,440 records, and `analyze` reported full coverage.

**Cause.** `TopicExport` kept only the exporters of the present and scheduled topologies.

**Fix.** The export filters nothing, so the dataset's inventory decides. Forwarded sFlow is attributed with the inventories at the start and the end of the period.
An agent that only a version between those two lists keeps its proxy's address.

**Cost.** The file also has the records of devices that were never in the inventory.

**Test.** `TopicExportTest.exportsASwitchThatTheInventoryNoLongerHas`.
