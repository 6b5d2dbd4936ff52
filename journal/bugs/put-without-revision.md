# A delayed PUT without a revision reverted a later change (W23)

**Symptom.** A topology or settings request that was delayed in the network, or by a short pause of its node, overwrote a change that had been confirmed meanwhile.

**Cause.** `RevisionTracker` guessed the revision that the client had seen, from the time of the request's first byte and from pauses of the event loop. It had three
thresholds, and could not see a delay before the socket.

**Fix.** The client states the revision, or gets 428. The tracker is deleted. The body is checked first, so a request that is too large or malformed keeps its status.
`waveline topology` already sent the parameter. `openapi.yaml` had never described it.

**Test.** `StalledConnectionsTest.delayedRequestDoesNotRevertAConfirmedChange`, where the whole request arrives after the confirmed change.
