# feeds-3: During a rolling upgrade, the analyzers disagreed about a moved switch

**Found** by an independent model testing route feeds.

**Symptom.** An upgraded analyzer admitted one plain line of a moved switch. The trace of a published time was ambiguous there and exact on
the others.

**Cause.** It logged batch format 4 while analysis version 11 was active. Older analyzers ignore that number, and cannot decode
`PARTIAL_SNAPSHOT` at all.

**Fix.** Until version 12 is active, admission logs format 3. A majority activates a version, so an older analyzer must still decode format 4.
`PARTIAL_SNAPSHOT` is therefore always logged as the equivalent `UNKNOWN`, and `FIRST_ROUTES` marks follow the columns.

**Test.** `RouteBatchDecoderTest`.

**Cost.** routes-10 remains until the last analyzer is upgraded. A request that is repeated across the activation has another digest, and
counts as new.
