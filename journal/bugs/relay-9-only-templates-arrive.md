# relay-9: switches of which only templates arrived left coverage at 1.0

Found by an independent model testing the relay.

**Symptom.** A path dropped all data of 4 of 16 switches from the start. Their templates showed gaps of 5,600 records, and every window was complete.

**Cause.** A gap of over 50 times the delivered rate was a reset, and a source that never had records had no forecast for the time of a gap.

**Fix.** While a stream delivers no records, the rate of its latest gaps stands for each window. If the numbers ascend and at most one message of records
arrives in a second, gaps of up to 50,000 records a second are loss. That also covers a path that passes only the last, small datagram of each flush. Lost
datagrams of NetFlow v9 and sFlow get the mean size of the window's other streams.

**Undecidable.** Before a stream's second message there is no gap, so the inputs equal those of an idle switch. A slow exporter whose numbers count bytes was
taken as lossy too; see [export-3](export-3-irregular-numbers-stop-alarms.md).

**Test.** `TrueCoverageTest`, with `ALL_RECORDS` and `ALL_BUT_ONE_A_SECOND`.

**Cost.** Four bytes for each stream in the checkpoint, whose section `streams` has version 6.
