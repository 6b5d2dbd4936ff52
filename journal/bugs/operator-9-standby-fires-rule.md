# operator-9: `WavelineRoutesUnknown` matched every healthy standby

**Found by** an independent model testing the operator's tools.

**Cause.** A standby behind a floating address has no connections, and the rule ignored the connector's role.

**Fix.** The rule leaves out a connector whose `waveline_route_connector_writer` is 0.

**Cost.** A gNMI standby that cannot reach its switches fires the rule only after it takes over.

**Test.** The connectors' case in `waveline.rules.test.yaml`.
