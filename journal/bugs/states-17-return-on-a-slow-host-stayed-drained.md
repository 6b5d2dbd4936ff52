# states-17: a blackholed cable that returned while its host was slow stayed `drained`

**Found by** an independent model testing the states of drains.

**How it showed.** Ten members of hosts' bundles dropped all that the hosts sent, and returned unrepaired while the hosts were ten times slower. After 170 s, 9 of 10 drains were still `drained`. This was a regression since a712c322.

**Cause.** The cable had no records toward its switch, so only its own harmed flows could show its return. The detector attributed those flows to its sibling, which led the advisory of the slow host. The records toward the host, which did name the cable, were ignored.

**Fix.** After the grant, a bundle's member is in service if it has records in either direction and the bundle's cables have blocked flows. A switch selects no member that is shut down. The blocked flows are required because the records of long flows can arrive after a shutdown. On a running node, all 18 granted drains of two seeds now end `still_faulty`, 20 to 75 s after the return.

**Limit.** The rule does not cover dual-homed hosts, whose drains the simulator cannot model. In one of the two runs a healthy sibling still got an alarm, which is a matter of attribution.

**Tests.** `DrainObserverTest.seesTheReturnOfABlackholeWhileItsHostIsSlow`.
