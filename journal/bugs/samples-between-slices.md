# A host's sFlow samples counted between its flow records

Found by an independent model reading the filter of redundant samples.

**Symptom.** Under packet sampling with both exports, a long flow's samples counted in every second window, beside the slice that has the same packets.

**Cause.** Each window was judged alone, and a slice arrives only every 10 s.

**Fix.** A sender whose records have had its samples' traffic is remembered for 30 to 60 s, as a bit for each port of its switch.

**Cost.** Version 4 of the section `export_profile`. If flow export is removed from a port, its samples count that much later.

**Test.** `SampleJoinerTest.countsNoSamplesBetweenTheRecordsOfAPacketSamplingSwitch`.
