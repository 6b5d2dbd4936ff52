# connectors-15: the Kafka connector skipped the first records of a recreated topic

**Found by** an independent model testing the connectors with a real broker.

**Cause.** The state topic outlived the topic, and its offsets were applied to the new one.

**Fix.** The resume point has the topic's id. With another id, the connector keeps the templates and reads from the beginning. A point of an earlier release has no id, and is trusted once.

**Test.** `ConnectKafkaCommandTest.readsARecreatedTopicFromItsBeginning`.
