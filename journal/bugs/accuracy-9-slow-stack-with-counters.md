# accuracy-9: with port counters, a slow NIC raised a `latency` alarm

**Found by** an independent model testing the accuracy. Sixteen hosts that added 0.2 to 0.3 ms in each direction raised 5 to 14 alarms, and 0 to 6 without counters.

**Cause.** A constant delay refutes the model of a slow stack, which is one factor. Only the unrelated doubt about bulk flows then withheld the alarm, and spare
capacity removed that doubt.

**Fix.** Under flow sampling and with port counters, the policy has a doubt of its own for a brief delay on a host link, which spare capacity does not remove. The link keeps its `suspected_fault`
advisory, so a real fault is named as early as before. Letting `NetworkStack` win the attribution would have lost that name.

**What failed.** A limit of 0.9 ms, twice the delay of an interrupt, left alarms, because 0.6 ms is sometimes fitted as 1.07 ms with fewer round trips. The limit is now
the one that `NetworkStack` already had, 1.45 ms.

**Tests.** `SignaturePolicyTest.raisesNoAlarmForADelayThatTheHostsStackCanAdd` and `slow-stacks-with-counters.yaml:2`.

**Cost.** Under flow sampling and with port counters, a host link that adds up to 1.45 ms to a round trip gets an advisory and no alarm, unless the host's second cable rules the host out.

**What remains.** In an export that misses no large flow, a slow stack raises the alarm with or without counters. The same doubt there fails four tests, such as
`MildHostLinkFaultTest.namesADelayOfOneMillisecondPerRoundTrip`, which demand an alarm for a link that adds 0.5 or 1 ms. No record tells that from the host, so one
of the two demands must be given up. `SignaturePolicyTest.raisesNoAlarmForTheDelayOfAHostsStackInAnUnsampledExport` is an expected failure.

Without port counters, the same conflict exists under flow sampling. The doubt first applied there too, and withheld the alarm that `fault-with-failing-switch:1177` demands for a host link with 0.54 ms.
That scenario stays as it is, so those fabrics behave as in a712c322, and `raisesNoAlarmForTheDelayOfAHostsStackWithoutPortCounters` is an expected failure.
