# connectors-4: a host's SNMP counters alarmed its other cable

**Found by** an independent model testing the connectors. Errors on eth0, with ifindex 2, alarmed the link of eth1.

**Cause.** An import numbers a host's ports 1, 2 and so on, and the connector compared `ifIndex` with those numbers.

**Fix.** A host's named port matches only by `ifName`. A port without a name comes from a hand-written file, and still
matches by the ifindex stated there. A switch's port whose name and ifindex belong to different links is omitted with a
warning.

**Cost.** A host whose series lack `ifName` has no counters, and a warning says so.

**Test.** `CounterPollerTest.matchesTheNamedPortsOfAHostOnlyByName` and `omitsSwitchPortsWhoseNameAndIfindexDisagree`.
