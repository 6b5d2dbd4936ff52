# sFlow: W4, W5 and two agents at one address

**Cause.** The step guessed whether an agent had rebooted, and forgot counted numbers after a day.

**Fix.** [Leases](../decisions/sflow-leases.md). Counted numbers are kept for good.

**Also found.** A refused copy made a counted datagram with the same number `expired`. Version 4 of the manifest lists such datagrams.

**Cost.** 8 bytes for each sFlow message of a relay. Speed was not measured. An agent with a constant number and no uptime is refused once its hashes no longer fit.

**Tests.** `AgentLeasesTest`, `SflowMigrationTest`, `AcknowledgementTest`, `UdpReceiverTest`, and the simulation with `--relay-pair --leases`.
