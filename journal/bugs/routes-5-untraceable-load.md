# routes-5: untraceable flows counted as no load

Found by an independent model testing routes, drains and maintenance.

A drain was granted "at about 10%", and the remaining uplinks went to 106%.

**Cause.** `CountScan` kept the load of ambiguous flows only.

**Fix.** Untraceable flows are summed by rack too, and count on every tier.

**Tests.** `DrainLoadsTest.countsTheLoadOfUntraceableFlows`, and `DrainGrantPropertyTest`.

The design, its failed variants and its costs are in ../decisions/drain-proof.md.
