# console-2: "Safe to drain" ignored the open grants

Found by an independent model testing the console.

With two of four uplinks granted, the page of a third said "Yes" beside the refusal of its request.

**Cause.** Advice came from the verdict, which must not depend on drains, and had fewer checks than a request.

**Fix.** `ReservedLinks` computes both. After its step the localizer assesses the verdict's safe links again with the grants, and the commit carries the objections. They change a new alarm's advice and the link's status, which `explain` and the console read. Until a window has counted every grant, the advice is unknown.

**Tests.** `DrainObserverTest.objectsToTheAdviceOfAVerdictThatGrantsHaveOutdated`, `DrainStatusTest`.

**Cost.** While grants are open, an alarm's `safe_to_drain` can be false in the cluster and true in `analyze`. The overview sends up to 40 more requests.
