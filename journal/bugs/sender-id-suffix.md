# sender-id-suffix: the cluster's status showed an internal suffix in a sender's id

**Found by** a model reviewing the server's statements.

**How it showed.** `senders` in `/api/v1/cluster` listed a Kafka connector as `ab-extended` instead of `ab`.

**Cause.** The status listed the logged registrations, which mark extended timeouts with that suffix.

**Fix.** It lists their ids. The log is unchanged.

**Test.** `SenderIdsTest.listsOnlyTheIdOfASenderWithExtendedTimeouts`.
