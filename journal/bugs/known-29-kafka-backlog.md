# known-29: a backlog in Kafka delayed new faults without a limit

**Found by** a model that compared the manual with the promises.

**Cause.** The connector stated no live watermark, so the cluster took it for `replay` and skipped nothing.

**Fix.** `TopicHead` asks the brokers once a second whether the topic has a record from the last 11 s, and states that time as the live watermark. The query is
asynchronous, because back-pressure blocks the consumer's thread just when the answer matters. It starts only after a record whose Kafka timestamp matches its capture time,
so a topic that is filled with recorded data is never skipped.

Skipping alone does not help if the connector is the slow part, because it would still decode the skipped records. `BacklogSeeker` therefore seeks past published and
skipped windows once decoding them has taken 5 s. The templates then pass the same checks as after a restart.

**Measured** with a real broker, one analyzer and 7,600 records/s, in one run. The topic had a backlog of 20 minutes, and the connector ran with `-Xint` to make it slow.
A fault began 49 s after the connector's start. The cluster skipped 199 windows, the connector sought once, and the alarm was published 58 s after the onset. At the same time,
the former build read the same topic into another cluster. It was still 13 minutes behind 150 s after the onset.

**Not changed.** `replay` sends recorded data, for which no deadline holds. Relays of releases without a live watermark allow no skip until they are upgraded.

**Cost.** One more Kafka client, with one request a second to each broker. Skipped records stay in Kafka, but no command exports them.

**Tests.** `ConnectKafkaCommandTest.statesALiveWatermarkOnlyOnceTheTopicHasRecentAndTimelyRecords`, `BacklogSeekerTest` and `PublicationDelayTest`.
