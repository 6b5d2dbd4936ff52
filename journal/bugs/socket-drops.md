# Cluster 13: a relay did not know of datagrams lost at its sockets

Found in surge benchmarks, in which generators shared the relays' machines.

**Symptom.** Up to 4% of the datagrams were lost, and only coverage showed it.

**Cause.** UDP has no back-pressure, so a relay without enough CPU overflows any buffer. Java does not expose the kernel's counter.

**Fix.** The loss cannot be prevented. The relay reads its sockets' counters from `/proc`, and reports them in its log, status and metrics and to `doctor`.
Coverage falls through the exporters' sequence numbers. The count is not sent to the cluster, since a partner may have received those datagrams.

**Cost.** Not measured.

**Test.** `RelayTest.countsDatagramsThatAFullSocketDrops`.
