# W3: an undecoded copy vouched for decoded records

Found by an independent model testing recorded client histories.

**Symptom.** A relay without templates delivered messages without records. Its partner's decoded copies came after the commit and
were acknowledged: 14,400 records, of which 4,800 were counted.

**Cause.** An index held only identities, which do not depend on templates.

**Fix.** The index key of a copy that may be incomplete covers its records. The same mistake existed inside a window: of two partly
decoded copies both were acknowledged. The step now reports the one that it dropped, and the manifest carries that to the owner.

An independent model later noted that the undecoded copy is `acked` and its decoded twin `late`, although both have one identity. That is intended.
The first was counted, with its sequence number and no record, and is acknowledged before the twin arrives. Any answer but `late` would misstate what
happened to the twin's records. Copies with equal records always have one outcome.

**Cost.** An owner with such messages reads the manifest before it acknowledges. Indexes that an earlier release wrote keep their meaning.

**Tests.** `AcknowledgementTest.acknowledgesARepeatOnlyIfItsRecordsWereCounted` and `acknowledgesOnlyTheCountedOneOfTwoPartlyDecodedCopies`.
