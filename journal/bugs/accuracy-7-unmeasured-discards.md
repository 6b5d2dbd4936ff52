# accuracy-7, accuracy-8: with port counters, microbursts raised alarms

**Found by** an independent model testing the accuracy, which traced the known failure W69. Eight microburst events raised 4 to 8 alarms, and none without counters.

**Causes.** Spare capacity ruled out a queue without a count of its discards. The receiving port, a port without the counter and a candidate's first interval
all read as zero discards. Rates under 0.05% counted as none. The policy read `DISCARDING` only for sampled loss.

**Fix.**

- A `PortTraffic` has a discard count only if the sending port measured one. Spare capacity needs that count for each suspected queue, below 0.005%.
- The policy doubts loss and brief delays that the measured discards explain. It compares the rates, so a port with few discards does not hide heavy loss.
- Bursts add a delay without discarding much. Under flow sampling, spare capacity no longer raises an alarm for a brief delay in one direction.

**What failed.** The first two changes left 5 alarms in 48 bursts with 0.001% to 0.01% of discards, which no threshold separates from a healthy port. Judging
those as if the link had no counters left one: the counters also keep the fault winning the attribution, so it reached its ten wins. That run had none without counters.

**Tests.** `PortCountersTest.countsDiscardsOnlyBetweenTwoWholeSamplesOfTheSendingPort`, `PortLoadTest`, three tests of discards and bursts in `SignaturePolicyTest`,
and `microbursts-with-counters.yaml:1104`, which was a known failure.

**Cost.** An alarm that needs spare capacity waits for the sending port's second sample. Keeping the discards and packets of every port would avoid that, at
8 more bytes a port in each checkpoint. It was not tried. The table pairs a712c322 with the fixes of accuracy-4 to 9 and verdicts-5, 7 and 12:

```
waveline evaluate loss latency reduced-rate blackhole flapping through-acks sampled-faults sflow \
  --first-seed 4700000 --seeds 3 --set export.port_counters=true --no-oracle
```

| Fault | Count | Named, before and after | Alarms | Mean time to the alarm, in s |
| --- | --- | --- | --- | --- |
| Blackhole | 43 | 32, 32 | 21, 21 | 21.4, 21.4 |
| Flapping | 24 | 19, 19 | 19, 19 | 24.4, 24.4 |
| Loss | 33 | 27, 27 | 23, 23 | 36.6, 37.7 |
| Reduced rate | 26 | 22, 22 | 22, 22 | 19.7, 21.1 |
| Latency | 24 | 18, 18 | 17, 16 | 16.0, 32.6 |

The mean time to name is unchanged in each row. The lost alarm is for 0.64 ms in one direction of a spine link, which keeps its advisory. The counts include faults
outside the promise, and neither version had a false alarm.
