# Reading export from Kafka

**Problem.** Kills and rebalances must lose no record, and lag must not make records late. Akvorado's source shows three obstacles: by default it spreads
datagrams over partitions at random, its message has no source port, and its time is in whole seconds.

| Question | Option | Outcome |
| --- | --- | --- |
| Who reads which partition? | Divide them among the consumers | Not built. A switch's template would reach another consumer than its data. The cluster also waits only 10 s for a sender while another delivers, so a slow rebalance would make records late |
| | **One active consumer, by a custom assignor** | No other sender advances the watermark, so the cluster waits for any takeover. It took 7 s after a kill. One consumer bounds the throughput of a topic |
| Where does a successor get the templates? | Wait for the next refresh | Loses the records until then |
| | Read the topic again from a refresh interval back | By calculation 360 GB for 30 minutes at 4M records/s |
| | **A compacted topic with the offsets and the templates at those offsets** | The restored sequence numbers continue exactly, so the decoder sees no restart. Committed offsets follow, for monitoring and resets |
| What advances an empty partition? | The wall clock | A producer that lags, or a backfill, would make everything late |
| | **Nothing; it is left out once the broker has confirmed for 3 s that it is empty** | The consumer's cached lag cannot serve, since it is 0 while a broker is unreachable |

`ConnectKafkaCommandTest` kills one connector and stops another against a real broker, and gets the digests of `analyze`. Its first version killed the
connector before any template had been stored, and so passed without testing the restore. It now waits until a third of the records is committed.
