# netflow-burst-restart: NetFlow v9 with bursts of loss and a restart gave complete windows

**Found by** a model that ran seeds 2,000 to 2,299 of `TrueCoverageTest` after the fixes of export-1 to export-3.

**Symptom.** Seeds 2,217 and 2,264 each have one window with a coverage of 0.955, where the truth is 0.927 and 0.891. Both use NetFlow v9, lose bursts of
datagrams, and restart a third of the exporters three to five windows earlier.

**Cause.** Not examined.

**Fix.** None yet.

**Test.** `TrueCoverageTest.statusIsRightWhenNetflow9LosesBurstsAfterARestart` is an expected failure.
