# console-10: an explanation called a healthy link congested

**Found by** an independent model using the console as a new user.

**How it showed.** A link's evidence named "the congested link L509", which no page listed as congested.

**Cause.** The alternative cause covers every link that the load or a surge may have filled. The state `congested` also needs slow flows that are attributed to that link.

**Fix.** The sentence says that the flows could have met a queue on that link. No decision changes.

**Test.** `CausesTest.attributesMistracedFlowsToANearbyQueue`.
