# connectors-13: a host interface's alias was imported as its name

**Found by** an independent model testing with lldpd. The port was named "uplink to leaf1", so its counters never
matched.

**Cause.** The port's description was preferred to its id.

**Fix.** An id of the subtype `ifname` is the name. The description still serves for other subtypes, because by default
lldpd announces a MAC address as the id and the name as the description.

**Cost.** The next import renames such ports; their links keep their ids.

**Test.** `LldpSourceTest.takesAHostsPortIdIfThatIsAName`.
