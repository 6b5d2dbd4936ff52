# accuracy-4, accuracy-5: under packet sampling, a full link raised a `blackhole` alarm

**Found by** an independent model testing the accuracy. Sixteen uplinks that were full by their counters, and lost nothing, raised 1 to 5 alarms.

**Causes.**

- In the spans of sampled packets, a queue's delay fits a stall of 135 ms as well as it fits a delay. `SwitchAttribution` exempted every blackhole from the counters.
- It waited for counters only for a delay or a ceiling, so any other symptom could alarm before the first sample.
- The counters were applied before the hysteresis was updated. A fault whose hysteresis ended in that window was undecided for the counters, and a win for the policy.
  This one showed only once the first two were fixed, as 5 alarms in 100 events.

**Fix.** In coarse durations, a blackhole is exempt only if unanswered attempts have most of its evidence. Every other fit waits for the counters, and yields to a full
link. `Decider` applies the switches' counts again after the update.

**Test.** `full-link-sampled-packets.yaml:2`, which has 13 false alarms on a712c322, and 3 without the last change.

**Cost.** With coarse durations and counters, a fault without unanswered attempts can wait for the first sample, up to 40 s from its onset. The figures are in
[accuracy-7](accuracy-7-unmeasured-discards.md).

**What remains.** Without counters, and if the records lack the load too, such a queue still raises an alarm. Its symptom can be `blackhole`.
