# W1: records in a gap were acknowledged and never counted

Found by an independent model testing the relay.

**Symptom.** A relay returned after a backlog of idle windows had been published as one gap: 8,000 records acknowledged, 2,000 counted.

**Cause.** A TimelyBatch was acknowledged if the manifest listed its sender as complete, and a gap's windows share the manifest of the
window before them. The answer was inferred from the sender's assertion, so a faulty sender or a restore (W2) could falsify it too.

**Fix.** No outcome depends on the sender any more. A gap's windows answer `late`, and `verify` gives them no messages. In place of sender ids the manifest (version 3)
lists a hash of each frozen batch, which proves that a repeat was counted without reading an index. Always reading the index would
have been simpler, but leaves senders without an answer while its three holders are down.

**Cost.** 8 bytes of manifest for each batch, at most 256 KiB. A batch that was regrouped, or lies beyond that limit, needs the index.

**Test.** `AcknowledgementTest.refusesMessagesOfAGapToASenderThatDeliveredTheWindowBeforeIt`.
