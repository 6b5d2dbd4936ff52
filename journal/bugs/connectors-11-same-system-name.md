# connectors-11: two hosts with one name became one dual-homed host

**Found by** an independent model testing with lldpd, with two hosts named `localhost`.

**Cause.** Neighbors were identified by system name alone. Likewise, another site's `spine.west` counted as the switch
`spine`.

**Fix.** Hosts whose chassis ids and addresses both differ are omitted with a warning. If several chassis announce a
switch's name, only cables that both ends confirm count.

**Cost.** None known.

**Test.** `LldpSourceTest.leavesOutDifferentHostsWithOneName` and `leavesOutAnotherSitesSwitchWithTheSameHostName`.
