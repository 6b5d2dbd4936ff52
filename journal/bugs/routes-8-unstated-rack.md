# routes-8: all uplinks of a rack were granted before its first routes

Found by an independent model testing routes, drains and maintenance.

Both uplinks of a busy new rack were granted with "No route uses it".

**Cause.** A table that was never stated is empty.

**Fix.** `DrainSafety` takes a rack without any route, and a switch without routes above it, as unknown.

**Tests.** `DrainSafetyTest.refusesTheLinksOfARackWhoseRoutesWereNeverStated`, and `DrainGrantPropertyTest`.

The design, its failed variants and its costs are in ../decisions/drain-proof.md.
