# late-relay: a relay that starts during a short outage loses its first records

**Found by** a model that compared the manual's limits with the promises. It is the remainder of [record-2](record-2-returning-relay-loses-backlog.md).

**How it showed.** In the simulation, the analyzer was paused for 12 s. A sender that it did not know connected 3 s after the known one, and its backlog was `late`.

**Cause.** Windows wait only for registered senders. `DiscoveryTimer` waits for others only after an outage of 20 s or more.

**Rejected.** A wait of 4 s after every outage of 3 s or more counted that backlog. But when the only relay was paused for 12 s, the time between two publications
rose from 17.0 s to 20.9 s in all of 40 simulated runs, and a single failure must pause results for under 20 s. A pause of the leader did not start the wait.

**Still open.** Until the new relay connects, the cluster's inputs equal those without it. If one window, the outage and the relay's delay add up to 20 s,
the cluster must therefore either publish without that relay or exceed the 20 s. A wait that ends just before them would save the records after still shorter outages, but
would extend each such pause to nearly 20 s. That was not built. Senders can take 10 s to reconnect, so a shorter wait gives no guarantee.

**Test.** `UnknownSendersTest.countsTheBacklogOfASenderThatStartedDuringAShortOutage`, an expected failure.
