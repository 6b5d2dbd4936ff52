# closing-2, closing-3: a stop of a switch and a fault of its only uplink were confused

**Found by** an independent model testing the latest fixes.

**How it shows.** The fabric has 1 region, 3 pods, 3 racks a pod, 6 hosts a rack, one plane and two spines.

- closing-2: with export at every hop in both directions, one `in_service_upgrade` of 6.5 s raised an alarm on the healthy uplink (seed 11994), as did 1 of 36 stops.
- closing-3: 5 of 16 real blackholes and flapping faults of such an uplink got their alarm 45 s later than with analysis version 12 (seed 7085). Two faults of 35 s got only an advisory.

**Cause.** `StoppedSwitches` took the absence of stalled local flows for a switch that forwards. A stopped switch does not meter the local flows that it blocks, while other switches meter the uplink's. In the reported run, the window had 68 stalled flows on the uplink and none within the rack. The local flows from after the stop then gave 9 nats. For closing-3, the same test was the only way to end the doubt, and needed many stalls in one window.

**Fix.** A stop is one outage of all flows, and either property can now refute it.

- `SingleOutage` finds the longest run of stalled flows on the uplink. A fault that has 20 nats outside that run and its backoff is no single stop. In the 58 wins that 120 stops had, the flows outside never gave over 0 nats.
- Local flows count only if a far higher share of them passes than of the uplink's flows, each against its baseline. That evidence is summed over the episode, in version 11 of the section `watchlist`, and the threshold is 6 nats.

**What failed.** Without a limit on the time between two outages, two stops of one switch that were 46 and 78 s apart raised an alarm, in 2 of 30 fresh runs of `sole-uplink-upgrade`. Only the flows of the fault's latest 30 s therefore count. Two stops within that time still raised one, which [alarms-1](alarms-1-two-stops-blame-uplink.md) fixed.

**Test.** `sole-uplink-upgrade:31000010012` covers the two stops. The reported runs are `sole-uplink-stop:11994` and `sole-uplink-faults:7085` in `regressions/runs.txt`, which failed before. The two faults of 35 s get their alarms after 10 and 15 s.

**Cost.** In 40 runs with 120 stops, false alarms fell from 1 to 0. In 40 runs with 80 faults on only uplinks, all got an alarm instead of 74, on average 12.5 s sooner. Complete blackholes in both directions took 21 s instead of 15 s. The fix was developed on these runs.
