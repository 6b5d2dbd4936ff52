# oncall-1: a later fault made a right drain `not_helped`

Found by an independent model testing the FRR fabric.

A sibling began to lose packets 5 s after the drain, and the automation returned the unrepaired link to service.

**Cause.** Only faults that were known at the request were left out.

**Fix.** If a named fault with an onset after the grant slows the counted flows, `not_helped` becomes `inconclusive`. Leaving its flows out was not built: with a wrong onset, the drain of a wrong link would be `recovered`.

**Test.** `DrainObserverTest.advisesNoUndoWhenAnotherFaultBeginsAfterTheDrain`.
