# W8: with one node down, a returning relay stopped forwarding

Found by an independent model testing recorded client histories.

**Symptom.** A relay that was cut off for longer than the retention never forwarded live traffic again while one of three nodes was down.

**Cause.** An index past retention gave `retry` unless all its holders answered, and batches without an answer filled the sender's buffer.

**Fix.** A node answers `expired` if its own age or size limit has passed the window. Letting the holders that answer outvote the
absent one would also have called an index expired after two disk losses. A sender whose input is stopped for 10 s by committed windows
alone reports the oldest as `expired` and goes on, which also covers the loss of all holders within retention.

**Cost.** Such messages get no definite outcome. No verdict changes, since their windows are committed.

**Tests.** `PipelineTest.reportsExpiredAfterRetentionWhileAHolderIsDown`, `SenderTest.unansweredLookupsDoNotBlockOpenWindows`.
