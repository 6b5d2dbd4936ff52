# known-8: a full spool deleted the records of skipped windows without a word

**Found by** an independent model reviewing the limits of the previous release.

**Symptom.** After a skip, a further outage filled the spool, and `export-skipped` had only the end of the skipped period. Nothing reported the deletion.

**Cause.** Skipped and unsent records share `max_spool_bytes`.

**Why it stays.** When the two exceed the bound, one must go. Unsent records can still raise an alarm, whereas skipped ones were never acknowledged, and their windows are
published as incomplete. A separate bound for them would only move the limit, and would take room from unsent records. The relay now logs its first deletion.

**No fix is possible.** Switches send UDP, so the relay cannot slow them down, and no analyzer takes records during the outage. After enough time, the distinct records exceed any bound.
The relay can then exceed `max_spool_bytes`, which breaks S12 and C23 and can fill an analyzer's disk, or drop skipped or unsent records. Compression only changes the time at which that happens.
`deletesNoSkippedMessageBeforeTheBoundIsReached` shows that the first deletion comes with the first chunk that does not fit. `export-skipped` used to
write the rest of such a period without a word, and now states the time up to which records were deleted.

**Test.** `SkippedArchiveTest.keepsTheSkippedMessagesWhenTheSpoolFills` is expected to fail. `deletesTheOldestSkippedMessagesBeforeAnyThatAreUnsent` checks the order.
