# routes-12: a host's drained cable counted as returned

Found by an independent model testing routes, drains and maintenance.

The drain became `verified` while the cable was down, and the last cable was then granted.

**Cause.** Any difference between the siblings' traced counts passed for use, and toward a host those come from the spines' hashes.

**Fix.** Only records that name a cable show its use. Workers count them in the new statistic `NAMED_CABLE`.

**Tests.** `DrainObserverTest.keepsACableDrainedWhileItsHostOnlyReceives`, and `DrainGrantPropertyTest`.

The design, its failed variants and its costs are in ../decisions/drain-proof.md.
