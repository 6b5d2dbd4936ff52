# known-9: the records of a lagging Kafka topic were refused as late

**Found by** a model that compared the manual with the promises.

**Symptom.** Beside relays or other topics, a topic that lagged by over 12 s, or had no connector for 10 s, lost its records although Kafka held them.

**Cause.** The connector had a relay's timeouts. A relay that is that late has failed, but a topic lags in every rebalance and broker failover.

**Fix.** A flag in the heartbeat makes a sender's timers run four times slower, which gives 40 s of silence and 48 s of lag. The used part of a timeout is logged
as before, so no stored format changes. Nodes of earlier releases ignore the flag.

**Remains.** A longer lag still loses the topic's records for that time. Windows are published in order and never revised, so the cluster either publishes without
them or delays the other senders' faults beyond 120 s. A new attempt learns the flag from the next heartbeat, so a connector that is down during a failover gets only the rest of 10 s.

**Cost.** Beside other senders, a topic without a connector pauses publication once for 40 s instead of 10 s, and a topic that falls silent for 30 s instead of 12 s.

**Tests.** `SenderTimeoutTest.countsTheBacklogOfAConnectedSenderThatLagsByThirtySeconds` and the three tests of extended timeouts after it.
`ConnectKafkaCommandTest.statesALiveWatermarkOnlyOnceTheTopicHasRecentAndTimelyRecords` checks that the real connector sets the flag.
