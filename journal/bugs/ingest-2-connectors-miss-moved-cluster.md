# ingest-2, tools-1: the Kafka and counter connectors never found a cluster restored at other addresses

**Found by** two independent models, testing ingest and the operator's tools. The relay and `routes send` followed the
restored cluster, while these two connectors dialed the former ingest port without end. A new `cluster_id` had the same
effect.

**Cause.** They asked for the cluster's nodes only once.

**Fix.** The repeated discovery of the route feed is now `SeedRefresher`, which both connectors use too. They ask again
every 10 s while no window is published. `replay` still asks once: it sends one dataset to one history.

**Cost.** One HTTP request every 10 s from each connector while publication stalls.

**Test.** `CounterSenderTest` and `DatagramForwarderTest`, which share their model cluster with `RouteFeedUploaderTest`.
