# closing-2, closing-3: a stop of a switch and a fault of its only uplink are still confused

**Found by** an independent model testing the latest fixes.

**How it shows.** The fabric has 1 region, 3 pods, 3 racks a pod, 6 hosts a rack, one plane and two spines.

- closing-2: with export at every hop in both directions, one `in_service_upgrade` of 6.5 s raised an alarm on the healthy uplink (seed 11994), as did 1 of 36 stops.
- closing-3: 5 of 16 real blackholes and flapping faults of such an uplink got their alarm 45 s later than with analysis version 12 (seed 7085). Two faults of 35 s got only an advisory.

**Cause.** From the code, `StoppedSwitches` decides from one window's flows within the rack. Flows from after the stop remove the doubt, and a low rate of stalls never does. closing-3 is the cost of the fix of detector-5, which stays because it reduced the runs with a false alarm from 9 to 1 of 12.

**Open.** No fix has been tried, and it has no test yet.
