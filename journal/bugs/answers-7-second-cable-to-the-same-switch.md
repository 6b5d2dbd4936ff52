# answers-7: a grant overloaded a host's second cable to the same switch

**Found by** an independent model testing drain grants on a running node.

**How it showed.** A host had two cables to each of two switches, at 52% to 57%. One was granted "at about 72% load", and its neighbor reached 102%.

**Cause.** `TrafficShift` spread the traffic over all of the host's cables. No route changes, though, so the switch keeps its share.

**Fix.** Each cable gains the larger of two shares: that among all cables, and that among the cables of the same switch.

**Tests.** `DrainGrantPropertyTest.noGrantFillsTheOtherCableFromAHostToTheSameSwitch` failed before the fix, on each of its seeds.
