# A relay pair counted dropped sFlow samples twice

Found by an independent model reading the decoder.

**Symptom.** If one relay missed a datagram, that datagram's dropped samples lowered coverage twice.

**Cause.** `drops` is cumulative, so the relay added them to the next datagram. The greatest count won, because a relay that has just started reports none.

**Fix.** A message says whether its count lacks a baseline. The least complete count wins, and otherwise the greatest. Prorating a count over
the missed datagrams would have changed a single relay's totals, and still overstated a burst.

**Cost.** One flag of message version 4. If one relay misses a datagram and the other misses the next, the first one's drops still count twice.

**Tests.** `SflowDecodingTest.countsDropsOnceIfOneRelayOfAPairMissedADatagram` and `copyOfARelayWithoutABaselineForDropsLoses`.
