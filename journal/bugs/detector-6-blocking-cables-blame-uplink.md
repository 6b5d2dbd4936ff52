# detector-6: several blocking host cables got a rack's uplink an alarm

**Found by** 40 runs of `regressions/unmetered-blackholes.yaml` from seed 24200000, in each of which five cables of dual-homed hosts block flows at once. In `24200010204` and `24200037204`, a healthy uplink got an alarm, with and without the fix of rejudge-2.

**Still open.** The cause is not established, and no fix has been tried. The second run is in `known-failures.txt`.
