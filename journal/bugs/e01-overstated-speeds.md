# detector E1: overstated speeds turned congestion into alarms

Found by a model that tested wrong inventories.

**Symptom.** With all speeds ten times too high, a full link seemed 9% full and got an alarm. `doctor` passed, also when the port counters stated the true speed.

**Cause.** A port that never had the inventory's speed was known to be no fault, but its speed was not used.

**Fix.** If most polled links of one inventory speed have only ever stated less, their ports' speed is the capacity, and `doctor` fails with `overstated_speeds`. A few such links
among many keep the inventory's speed: they may have been degraded from the start, and must still alarm. So does a link whose usual load contradicts its ports.

**Cost.** Version 3 of the section `port_counters`, with up to 7 bytes for each such link.

**Still open.** Without port counters there is no fix. A healthy link of 40 Gbit/s that is listed with 400, and a link of 400 that a fault limits to 40, give the same inventory and the same records under one
flow of 35 Gbit/s. Likewise an interval of 10 listed as 1 gives the records of a fabric with a tenth of the flows. Comparing the counters' load with the records' to find understated intervals is untried.

**Test.** `OverstatedSpeedsTest`.
