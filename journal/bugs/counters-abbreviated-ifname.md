# counters-abbreviated-ifname: renumbered ports with abbreviated names gave their counters to other links

**Found by** reading the code, and reproduced by a unit test.

**Cause.** The check of a switch port's `ifName` against its ifindex compared exact names, so `Et2` with the ifindex that
links.csv gives `Ethernet1` was accepted. With an unlisted ifindex, it was omitted without a warning.

**Fix.** A name whose leading letters are shortened also contradicts an ifindex. It never selects a link. The comparison
is case-sensitive, because `eth0` and `Ethernet0` are different ports on SONiC.

**Cost.** None known. A name that resembles no listed port cannot be checked, and still matches by ifindex.

**Test.** `CounterPollerTest.checksAnAbbreviatedNameAgainstTheIfindex`.
