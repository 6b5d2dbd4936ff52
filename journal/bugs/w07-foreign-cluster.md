# W7: a relay delivered to a cluster that its configuration did not name

Found by an independent model testing the relay.

**Symptom.** A relay was configured for a new cluster while the old one still ran. The old one got all its records.

**Cause.** The saved placement's addresses were seeds like the configured ones, the highest attempt won, and the protocol named no cluster.

**Fix.** Every connection starts with Identify, and a node of another history gets nothing else. It is a new frame, since a longer Status
could break senders that check its length. Only a seed can introduce a history, and a relay's seeds come only from its configuration.
The saved nodes remain a fallback for the same configuration and history. A placement of an earlier release has neither, and serves
only as the inventory. The discovery is now repeated during a stall, so a relay also finds a cluster whose nodes were all replaced.

**Cost.** This release's senders need this release's analyzers, and keep their data until then. A restarted relay waits for one HTTP request,
or 2 s, before it forwards.

**Tests.** `RelayTest.usesSavedNodesOnlyWithTheSameConfigurationAndHistory`, `SenderTest.sendsNothingToAnotherClusterAtItsNodesAddresses`.
