# replica-5: after a restore on other machines, running relays lost their backlog

**Found by** an independent model testing the core cluster.

**How it showed.** Nine analyzers were lost with their machines, so packets to them were dropped. Three others, which the relays also listed, were
restored. Eight relays found them over a span of 23 s, and the spooled records of up to four were refused as late.

**Cause.** A restored cluster [waits 12 s](ingest-1-spools-late-after-restore.md) for its senders. `ClusterClient.discoverSeeds` asked the URLs one after another, and each
unreachable one took 3 s.

**Fix.** The discovery asks the preferred URL, and all others at once if that fails or takes over 0.5 s. One pass therefore takes about 3.5 s with any
number of unreachable nodes. Relays, connectors and `routes send` share this code. In the first reproduction, every relay's records were then acknowledged.

**Cost.** While its preferred node is down or unready, a sender asks every listed node in each pass, as it did in turn before.

**Test.** `DiscoveryTest.asksAllNodesAtOnceIfThePreferredOneIsSilent`.
