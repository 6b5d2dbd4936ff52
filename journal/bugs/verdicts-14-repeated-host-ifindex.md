# verdicts-14: host ports with one ifindex exchanged their counters

**Found by** an independent model testing verdicts. CRC errors on a host's eth0 alarmed its healthy eth1.

**Cause.** The connector found the link by name but sent only its ifindex, which need not be unique on a host.

**Fix.** Such ports are omitted, with a warning that says to number them. Refusing the inventory would break stored
topologies, and sending names needs a new message format.

**Cost.** These ports have no counters until links.csv is corrected. Imported inventories are not affected.

**Test.** `CounterPollerTest.omitsHostPortsThatShareAnIfindex`.
