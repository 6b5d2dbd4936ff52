# known-25: a drain that only avoided a fault elsewhere was `recovered`

**Found by** a model reading the limits of the previous release.

**How it showed.** All flows of a rack's uplink also crossed a faulty link that was not yet named. The drain routed them around both, and its outcome said that the healthy uplink had been the cause.

**Cause.** The outcome compared only the slow flows before and after the drain, which are the same for either fault.

**Fix.** `recovered` and `improved` need the fault to have been located before the drain: by an alarm, or by an advisory that names only the link and its parallel links. Otherwise the result is `inconclusive`, and its summary says that fewer flows are slow. The observation has a new optional field for this, so the entries of earlier versions replay unchanged.

**Test.** `DrainObserverTest.reportsNoRecoveryIfTheDrainOnlyAvoidsAnUnnamedFault`.

**Cost.** The drain of a faulty link that Waveline had not named is `inconclusive` as well.

**The other two parts of the row.** A member's drain that neither records nor counters show leaves every input unchanged, so the state stays `granted` and the reservation holds. A refusal on one window's high estimate is on the safe side, and the request can be repeated. Waiting for a lower estimate would grant more of the unsafe requests too.
