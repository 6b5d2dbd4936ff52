# W69: a slow network stack raised a `latency` alarm

**Found by** a model running events that the detector was not tuned on. A stack that added up to 0.3 ms was fitted as 0.55 or 1.07 ms.

**Cause.** The doubt about the stack applied only with port counters and flow sampling, although neither says anything about a host's stack.

**Fix.** With millisecond timestamps, a delay of up to 1.45 ms on a host link gets an advisory in every export.

**Test.** `SignaturePolicyTest.raisesNoAlarmForTheDelayOfAHostsStackWithoutPortCounters` and `raisesNoAlarmForTheDelayOfAHostsStackInAnUnsampledExport`.

**Cost.** A link that adds such a delay has the same records. In 30 runs of `faults`, 11 of 18 latency faults on host links got an alarm instead of 12, and all that were named still are.
The fault of 0.55 ms in `fault-with-failing-switch:1177` gets an advisory, so that run is now in `known-failures.txt`.

**The records are the same.** Two simulated runs with one seed differ in one event on a host link: a `latency` fault of 0.27 ms in each direction, or an `offload_regression` of its host with that delay and no ceiling. With millisecond timestamps,
their captures are identical byte for byte, and 581 of the host's 942 records differ from a run without the event. An alarm for 0.55 ms in a round trip is therefore an alarm for such a host too.

**Still open with finer timestamps.** Applying the doubt there left delays that grew to 0.9 ms in an hour, and to 2 ms in 20 minutes, without an alarm until the tests ended. Limiting it to 0.45 ms did the same to the first.
`SignaturePolicyTest.raisesNoAlarmForTheDelayOfAHostsStackWithMicrosecondTimestamps` is expected to fail.

A second attempt with the limit of 0.45 ms showed why no limit fits both. `OpenMemoryBugsTest` requires an alarm for a link that adds 0.5 ms, which is fitted as 0.44 ms, and coalesced interrupts add up to 0.45 ms. Both add a constant time to each round trip of all the host's flows, so their records are equal.
