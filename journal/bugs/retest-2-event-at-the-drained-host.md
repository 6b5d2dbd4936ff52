# retest-2: an event at a host made the drain of its cable `not_helped`

**Found by** an independent model testing the fix of duty-1.

**How it showed.** One of a host's two cables lost 2%, and was drained. An incast or a slow service at that host then gave "Undo it".

**Cause.** The fix of duty-1 looked for events only on other links than the replacements.

**First attempt.** Including the replacements did not help. The remaining cable became a candidate only in the fourth window after the drain, and had no onset.

**Fix.** A host's own events slow all its cables. If the drained cable had been clearly slower than its siblings, their later slow flows therefore give `inconclusive`. If all cables had been slow alike, the result stays `not_helped`. A congested host link now makes a window uncounted whatever its onset.

**Test.** `DrainVerifierTest.advisesNoUndoIfTheSparedCablesOfAHostBecomeSlow`.

**Cost.** A cause that follows the traffic to the other cable, such as one bulk copy, is `inconclusive` too.
