# The slower of two derived feeds lost a link event

Found by an independent model testing the derived feed.

**Symptom.** One link's `down`, `up` and `down` arrived out of order after another link's event. The faster of two redundant feeds ended before the last, and the link stayed routed for good.

**Cause.** All three were dated 1 ms after the newest event. The slower feed's routes returned to those of the first `down`, with the same time and an earlier watermark, so the cluster took them for a repeat.

**Fix.** `LinkEventReader` dates an event 1 ms later if its link already has the other state at that time. The times still depend only on the input, so all feeds agree, and the last event has the latest one.

**Rejected.** A time of its own for every event that is out of order. A burst of thousands would move the following events seconds ahead.

**Cost.** A `down` and an `up` with one `time_ms` are now an outage of 1 ms. Events of different links can still share a time.

**Test.** `DerivedFeedResumeTest.slowerFeedAppliesAnEventThatReturnsToAnEarlierRoute`.
