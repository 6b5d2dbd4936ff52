# detector E10: an active timeout under 5 s was taken for 5 s

Listed by an independent model after reading the journal.

**Symptom.** On a switch that repeats start times, a slice of 1 s got a duration of 5 s, and so a fifth of its throughput.

**Cause.** The timeout was the time between two sampled slices of a flow, and a window has one sample of it.

**Fix.** Workers also report the durations of all slices of the sampled flow, as a bit set, which does not depend on their order. The distance between the last two counts once a later
slice has shown that neither was the flow's short last one. A distance of 1 s needs three slices, because metering in both directions gives two.

**Cost.** Not measured.

**Test.** `ExporterBehaviorTest.measuresAShortTimeoutOfASwitchThatRepeatsTheFirstStartTime`.
