# ingest-6: sFlow sub-agents that share one counter make every window incomplete

**Found by** an independent model testing the clients and connectors, at a712c322.

**How it showed.** All 172,800 records counted, but 34 of 34 windows were incomplete at a coverage of 0.50. The same numbering gives complete windows in IPFIX and NetFlow.
sFlow specifies a counter for each sub-agent, so such an agent deviates, but the manual promises to recognize one counter for several domains.

**To reproduce.** Write a capture of 180 s in which eight agents each send 20 datagrams a second, with six samples of one data source. Give each datagram the sub-agent id 0 or 1 at random.
Number the datagrams of both ids with one counter, and their samples with another. Run `analyze`. With a datagram counter for each id, all windows are complete.

**Cause.** Coverage never joined the sub-agents of sFlow, so each one's gaps counted as loss.

**Fix.** They are joined like the domains of the other protocols; see [export-2](export-2-recordless-domain-on-shared-counter.md).

**Tests.** `TrueCoverageTest.windowsAreCompleteIfSflowSubAgentsShareOneCounter`, with `windowsAreCompleteIfEachSflowSubAgentHasItsOwnCounter` as its control.
