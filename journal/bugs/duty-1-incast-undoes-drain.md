# duty-1: an incast made the right drain `not_helped`

**Found by** an independent model testing drains as an operator.

**How it showed.** A link with 2% loss was drained. An incast to a host of the same rack then gave "The drain did not help", and the example automation put the link back into service.

**Cause.** The outcome counted every slow flow of the replacement links, and excused only a later fault that was named.

**Fix.** A window does not count if over 1% of the judged records are slow flows of a host link that became a cause of its own after the grant. After a return, congestion of any link counts as such an event too. Congestion of the replacements during the drain still counts against it, because the drain may have caused it.

Leaving the windows out, instead of making the outcome `inconclusive`, lets the test end with the right answer after the event.

**Test.** `DrainObserverTest.confirmsTheRecoveryAfterAnIncastThatFollowsTheDrain`. The finder's cases with an incast, a rack incast, a slow service, a surge, and bulk flows after the return advise no undo.

**Cost.** The outcome waits for the end of the event, for at most five minutes.
