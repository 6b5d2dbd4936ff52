# links-4: the port errors of a host without an address of its own alarmed another host's cable

**Found by** an independent model testing the connectors.

**How it showed.** One host had 10.0.0.4/31, and two others had its two addresses. Its errors raised an alarm on the cable of the host with 10.0.0.4.

**Cause.** A counter sample names its host by an address, and `Topology.getHostAddress` fell back to another host's.

**Fix.** `Topology.findOwnAddress` has no fallback. The counter connector leaves such a host out and names it, and `paths` and `trace` refuse its name.
The inventory stays valid, because stored ones must still open.

**Cost.** Only the switch's counters cover that host's cable.

**Tests.** `CounterPollerTest.omitsAHostWhoseAddressesAllBelongToOtherHosts` and `PathsApiTest.refusesAHostWhoseAddressesAllBelongToOtherHosts`.
