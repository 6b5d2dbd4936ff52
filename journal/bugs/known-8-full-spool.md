# known-8: a full spool deleted the records of skipped windows without a word

**Found by** an independent model reviewing the limits of the previous release.

**Symptom.** After a skip, a further outage filled the spool, and `export-skipped` had only the end of the skipped period. Nothing reported the deletion.

**Cause.** Skipped and unsent records share `max_spool_bytes`.

**Why it stays.** When the two exceed the bound, one must go. Unsent records can still raise an alarm, whereas skipped ones were never acknowledged, and their windows are
published as incomplete. A separate bound for them would only move the limit, and would take room from unsent records. The relay now logs its first deletion.

**Test.** `SkippedArchiveTest.keepsTheSkippedMessagesWhenTheSpoolFills` is expected to fail. `deletesTheOldestSkippedMessagesBeforeAnyThatAreUnsent` checks the order.
