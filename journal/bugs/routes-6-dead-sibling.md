# routes-6: a quiet host's only working cable was granted

Found by an independent model testing routes, drains and maintenance.

No record named the sibling, which was dead.

**Cause.** Below eight records a window its state was unknown, and unknown counted as capacity.

**Fix.** `CableUse` needs a record that names the sibling, or a counter sample that shows it as up, in the deciding window. A bundle whose records name only the bundle has no such proof, and is still granted: refusing it would end drains of members wherever switches report that way. docs/automate-drains.md lists that limit.

**Tests.** `DrainObserverTest.refusesTheOnlyCableThatRecordsName`, and `DrainGrantPropertyTest`.

The design, its failed variants and its costs are in ../decisions/drain-proof.md.
