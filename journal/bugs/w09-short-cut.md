# W9: a cut of 7 s lost a relay's records

Found by an independent model testing recorded client histories.

**Symptom.** 8 of 15 cuts of 7 s made records `late`, although the cluster waits 10 s.

**Cause.** After 6.5 s TCP's next retransmission is at 13 s, and the sender reconnected only after 10 s.

**Fix.** From 2 s to 12 s of silence the sender opens a probe connection twice a second, and replaces its connection when one is answered after the first ones were not. Replacing it on any answer would have restarted every large batch on a slow link.
A shorter timeout alone would drop all receipts, and resend whole windows, whenever a node pauses.

**Cost.** Up to 21 more connection attempts to a silent node. Recovery takes up to a second, so a cut of over about 8.5 s can still exceed the 10 s.

**Test.** `SenderTest.replacesSilentConnectionsAsSoonAsNewOnesAreAnswered`.
