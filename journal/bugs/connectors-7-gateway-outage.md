# connectors-7: A route that was withdrawn during a gateway's outage stayed in force

**Found** by an independent model testing the connectors.

**Symptom.** A gNMI gateway lost a switch for 15 s, and then forwarded its new table on the open stream, without deletions. A withdrawn route
was still known 40 s later.

**Cause.** At the first heartbeat after the silence, the connector published the tree that it had from before.

**Fix.** The connector subscribes again after a gap of over `timeout_s` in the arrivals or in the timestamps, and after a second
`sync_response` of a gateway. A backlog has no such gap, so an overloaded connector does not ask for all tables again.

**Remains.** A gateway that serves a withdrawn route from its cache to a new subscription cannot be told from a switch that has the route.

**Test.** `GnmiSourceTest.tableIsReadAgainAfterAGatewayHasLostTheSwitch` and `tableIsReadAgainAfterASecondSyncResponseOfAGateway`.

**Cost.** One table transfer after each gap.
