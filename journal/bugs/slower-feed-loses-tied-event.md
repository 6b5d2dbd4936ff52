# The slower of two derived feeds lost a link event

Found by an independent model testing the derived feed.

**Symptom.** One link's `down`, `up` and `down` arrived out of order after another link's event. The faster of two redundant feeds ended before the last, and the link stayed routed for good.

**Cause.** All three were dated 1 ms after the newest event. The slower feed's routes returned to those of the first `down`, with the same time and an earlier watermark, so the cluster took them for a repeat.

**Second case.** With parallel cables, late events of three different links withdraw, add and withdraw one prefix. An up link stayed unrouted in 5 of 30 traces.

**Attempt, undone.** `LinkEventReader` dated an event 1 ms later if its link already had the other state at that time. That fixed the first case only, and postponed timely events (late-flaps-postpone-events.md).

**Rejected.** A time of its own for every event that is out of order has the same defect. A limit on the shift would still postpone timely events up to that limit, and leave the bug beyond it.
Ordering ties by arrival changes the effect of logged batches.

**Still open,** as `pending-tied-route`. Not tried: every live feed restates its tied routes once it has passed the cluster's watermark, as `TiedUpdates` does after a restart.

**Tests.** `DerivedFeedResumeTest.slowerFeedAppliesAnEventThatReturnsToAnEarlierRoute` and `slowerFeedAppliesTiedEventsOfParallelCables` are expected to fail.
