# Kafka: the broker's append time bounds the watermark

**Problem.** A partition mixes the clocks of several inlets. Four rounds of rules on capture times (blocks, shares of two thirds, plausible
times) still lost the punctual inlet's records in 997 of 3,200 random backlogs, and left three open bugs: inlets-1, inlets-2 and inlet-gap.

**Decision.** A record proves that its partition has been read up to the *earlier* of its append time and its capture time. Datagrams are released in
capture order up to the slowest partition's progress. An idle partition gets the progress that the others had before it was found at its end, so the
connector's own clock advances nothing. A live topic without `LogAppendTime` is refused. `PartitionBuffer` and `AppendClock` are deleted.

| Option | Result |
| --- | --- |
| Progress is the append time, records over 4 s older are refused, and all are held for 4 s (the prototype) | No loss in its 3,200 runs. By reading, it adds 4 s to every alarm, and refuses the whole queue that an inlet writes after an outage of the brokers, which the old code counted |
| The same, but each record is held for `max_delay_ms` after its append time, with no tolerance afterwards | Not built. It sorts that queue, but buffers 3 s of traffic, and a fast broker still advances its partitions too far |
| **The earlier of both times** | No loss in 300 random backlogs with all faults, first starts included, at a permitted disorder of 3 s (the old test allowed 7 s, and left first starts out). No loss with a broker that is 2 s behind, 2 s ahead or 30 s ahead. No added delay |
| The connector sets `LogAppendTime` itself | Rejected: the topic belongs to another system |

A broker that is behind by over `allowed_clock_offset_ms` has the inputs of uniformly fast inlets. Its records are refused, its offsets are not committed, and `/readyz` names it after 30 s.

**Late records and idleness.** At first, a partition with only late records became idle after 3 s, so that a slow clock delays nothing. An inlet's queue that took longer
to write then lost the records of its slower partition, at 2, 4 and 10 times the input rate. A late record now keeps its partition active if the lag has fallen by a second.
A constant offset never does that, and a queue does it at most once for each of its seconds.

**The state topic** had the brokers' default of one replica, and was written on the polling thread. It now has the flow topic's replicas, and is written on
another thread. With two real brokers, and a state topic of one replica whose broker stopped, the latest window was 8 s old after 30 s. The connector was then
killed and restarted, resumed from the committed offsets, and all windows had their 22 to 25 records. `/readyz` named the failure throughout.

**Reproductions that had to change.** `unreplicated_state_topic` and the four cases of `kafka_records.py` feed a live topic with Kafka's default timestamps, which this
decision refuses. With one added line in their brokers' settings, `log.message.timestamp.type=LogAppendTime`, all five pass.

**Tests that changed.** The cases of `PartitionMergerTest` keep their inputs and limits, and now supply append times. `AppendClockTest` went with its class: its
random backlogs moved, and its slow-broker case is now the refusal above. The lease token is the earlier of both times, instead of the earliest later capture time.

## Declared senders

late-relay is no matter of clocks: until an unknown relay connects, the cluster's inputs equal those without it. A wait after every short outage had been rejected, because it
prolongs every failover. Senders now have optional names, which an operator declares in the control log. The wait after an outage of 3 s applies only while a declared name is absent, so
a cluster whose senders all run pays nothing (under 2 s to the next publication in the simulation), and one with an absent sender pays 12 s once for each outage.

Deleting `DiscoveryTimer` for this was rejected: a cluster without declarations would lose the records that it saves today after long outages and restores. The same class times both waits.
