# ingest-8: a cluster that was founded again refused relays' spools, in complete windows

**Found by** an independent model testing the relay.

**How it showed.** The steps of "Start again without a backup" were followed while four relays and `routes send` kept running. Up to three relays had
their whole spool refused as late, and six windows were complete with 75% of their records.

**Cause.** A new cluster waited 2 s for senders, and a relay repeats its discovery every 7 s.

**Fix.** The [wait for unknown senders](ingest-1-spools-late-after-restore.md) also precedes a new cluster's first window, once a sender states a live
watermark, as relays do. `replay` states none and is not delayed. Neither does the Kafka connector, so the manual now stops the route feed first, which
also keeps windows from being published before the settings are loaded.

**Cost.** A new cluster publishes its first window no sooner than 12 s after its first relay has input.

**Test.** `UnknownSendersTest.newClusterCountsTheBacklogOfALaterSender`.
