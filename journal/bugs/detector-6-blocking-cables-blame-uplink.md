# detector-6: several blocking host cables got a rack's uplink an alarm

**Found by** 40 runs of `regressions/unmetered-blackholes.yaml` from seed 24200000, in each of which five cables of dual-homed hosts block flows at once. In `24200010204` and `24200037204`, a healthy uplink got an alarm, with and without the fix of rejudge-2.

**Cause.** In both runs, two faulty cables ended at the uplink's switch, and their hosts had about 80% of its flows. The uplink was compared with one cable at a time, and had the other host's slow flows as its margin. The [check for cables in series](host-cable-blames-uplink.md) knew only one host, and only 12 flows of one window.

**Fix.** `CablesInSeries` sums the uplink's slow flows by host over the episode. If a few multihomed hosts have nine tenths of them, and the switch's other hosts are healthy enough to outweigh the prior cost of each further cause, the location includes their cables. The sums are in version 11 of the section `watchlist`.

**What failed.** One window had only 2 to 8 nats for two hosts against the uplink. Allowing the hosts to differ by a factor of 3 instead of 1.5 left the second run's alarm.

**Test.** Both runs are in `regressions/runs.txt`, and failed before.

**Cost.** Of 113 faults on the uplinks of racks with dual-homed hosts in 40 runs, one reduced rate lost its alarm, and as many faults were named as before.
