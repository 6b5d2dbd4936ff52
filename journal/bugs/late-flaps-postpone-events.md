# Late events of a flapping port postponed timely link events

Found by an independent model testing the latest fixes.

**Symptom.** A delayed source delivered 6,000 buffered events of one port. The timely failure of another link then took effect about 5 s late, and 10 of 30 traces used that link meanwhile.

**Cause.** So that two states of one link never shared a time, `LinkEventReader` added 1 ms for each such change. Event times must not decrease, so the sum also moved the events that followed.

**Fix.** That rule is removed. No event is dated more than 1 ms after the newest.

**Cost.** slower-feed-loses-tied-event.md is open again. It needs redundant feeds, tied late events and the end of the faster feed between them; this bug needed only one delayed source.

**Test.** `DerivedFeedResumeTest.lateStateChangesDoNotPostponeATimelyEvent`.
