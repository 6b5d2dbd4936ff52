# known-9: the records of a lagging Kafka topic were refused as late

**Found by** a model that compared the manual with the promises.

**Symptom.** Beside relays or other topics, a topic that lagged by over 12 s, or had no connector for 10 s, lost its records although Kafka held them.

**Cause.** The connector had a relay's timeouts. A relay that is that late has failed, but a topic lags in every rebalance and broker failover.

**Fix.** A flag in the heartbeat makes a sender's timers run four times slower, which gives 40 s of silence and 48 s of lag. The used part of a timeout is logged
as before, so no stored format changes. Nodes of earlier releases ignore the flag.

**Remains.** A longer lag still loses the topic's records for that time. Windows are published in order and never revised, so the cluster either publishes without
them or delays the other senders' faults beyond 120 s.

**Cost.** Beside other senders, a topic without a connector pauses publication once for 40 s instead of 10 s, and a topic that falls silent for 30 s instead of 12 s.

**Tests.** `SenderTimeoutTest.countsTheBacklogOfAConnectedSenderThatLagsByThirtySeconds` and the three tests of extended timeouts after it.
`ConnectKafkaCommandTest.statesALiveWatermarkOnlyOnceTheTopicHasRecentAndTimelyRecords` checks that the real connector sets the flag.

## A failover, and records that nothing could read

**Symptom.** A connector that was down during a failover or a restart of the analyzers lost its records after 10 s, not 40 s. No command could
turn a topic's late or skipped records into a dataset.

**Cause.** Only heartbeats carried the flag. `export-skipped` read only relays.

**Fix.** From log version 14 on, the logged registration of such a sender ends in `-extended`. `export-skipped` takes the connector's configuration file, and
reads any retained period of the topic through the connector's merger and admission.

**Why a longer lag cannot count live.** A topic that returns after 120 s and one that never returns give the cluster the same inputs for those 120 s. In the second case, P4 requires
the other senders' faults to be named by then, and a published window never changes. Any wait below 120 s only moves the limit.

**Tests.** `SenderTimeoutTest.keepsTheExtendedTimeoutsOfAStoppedSenderAcrossAFailover` failed before, and
`stopsWaitingForADeadSenderWithExtendedTimeoutsDespiteFrequentFailovers` checks the opposite error. `ConnectKafkaCommandTest.publishesTheOfflineResultsAcrossKillsAndRebalances`
exports a real broker's topic, and gets the digests of the captures. `SenderTimeoutTest.countsTheBacklogOfASenderWithExtendedTimeoutsThatLagsByTwoMinutes` is expected to fail.
