# Three sFlow racks multiplied the load of all unsampled racks by 1,024

**Found by** an independent model testing a fabric with mixed exporters.

**Symptom.** With 29 unsampled IPFIX racks, 3 sFlow racks and a correct inventory, the 29 were listed under `sampling_intervals`. Their links seemed full,
and lossy host links got an advisory or nothing instead of an alarm.

**Cause.** `IntervalCheck` compared records times interval with the median of the sampling racks. That product is a rate of flows under flow sampling, and up to
a rate of packets under packet sampling, where it also grows with the interval.

**Fix.** Beside peers that sample packets, an interval is understated only if the rack also lacks octets and its records have at most 4 times the size of
theirs, which does not depend on its load. An unsampled rack beside peers that sample flows must lack octets too. A wrong factor in a checkpoint ends with the next window
([since restricted](congestion-ends-interval-correction.md)).

**Rejected.** An octet limit between racks that both sample flows: with intervals understated 10 times on 6 racks, it delayed corrections in 5 of 9 simulated runs, and
missed two racks in one. Requiring the sampling racks to be a majority would leave a fabric uncorrected in which most intervals were never entered.

**Still open** (`lightly-loaded-racks`). A rack with 1/N of its peers' flows and 1/N of their interval exports the same records as one with their traffic and an
interval that is understated N times. Flow records cannot tell the two apart.

**Cost.** An understated rack whose records are over 4 times the size of its packet-sampling peers' is not corrected. Speed: not measured.

**Tests.** `IntervalCheckTest`.
