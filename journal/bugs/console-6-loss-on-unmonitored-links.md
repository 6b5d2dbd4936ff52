# console-6: drained links had a detectable loss

**Found by** an independent model using the console as a new user.

**How it showed.** A link that was drained or in maintenance claimed that 0.2% loss would be named. Health blamed the export for drained links.

**Cause.** The estimate comes from a link's usual records, whatever its state. The detector took a link as unrouted only if neither end had a route, but a drain often withdraws those of one end.

**Fix.** A link has no detectable loss while it is drained or in maintenance, and none up to 5% while it is not monitored. The detector uses the search that gives the state `drained`. That costs one search in each window for each link without records that only one end routes over, which was not measured.

**Test.** `ConsoleStatementsTest.claimsNoDetectableLossOnALinkThatIsNotMonitored`. `UnmonitoredLinksTest.followsWarmUpDrainsIdleHostsAndIncompleteWindows` had expected `stopped_records` for a drained spine, and now expects `unrouted_links`.
