# detector-5: an upgrade of a rack switch got an uplink an alarm

**Found by** 120 runs of `regressions/operated-fabric.yaml` from seed 23000000, which had no other false alarm. In `operated-fabric:23000074112`, the healthy uplink L91 got an alarm 10 s after an in-service upgrade began nearby. L90 was drained, and a host link had been flapping.

**Still open.** The cause is not established, and no fix has been tried. The run is in `known-failures.txt`.
