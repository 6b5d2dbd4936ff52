# relay-4: an agent-wide `drops` counter counted once for each port

Found by an independent model testing the relay.

**Symptom.** Agents with 48 ports dropped 1% of their samples. Coverage was 0.82, so no window could raise an alarm.

**Cause.** A counter was taken as shared only if one step exceeded twice the port's samples.

**Fix.** `SampleDrops` decides for the agent. The counter is shared unless a source states less than the agent had stated before that source's previous sample,
or the sample pools confirm the sum of the sources' own drops. The pools separate ports that drop in step from one shared counter.

Not handled: one counter for each line card counts as one for each port, which is the safe side.

**Test.** `TrueCoverageTest`, with `SFLOW_WITH_SHARED_DROPS`.

**Cost.** A relay keeps two objects for each data source in place of one map entry, an estimated 80 bytes instead of 30.
