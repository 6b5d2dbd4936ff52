# accuracy-10: a fault on a link under half full was dismissed as congestion

Found by an independent model testing accuracy. Under packet sampling, bulk flows raised six uplinks to under half of their speed, and each gained 4 ms.

**Cause.** `Congestion` allowed up to four times the exported rise of the load, whatever port counters showed.

**Partial fix.** On a core link without a surge, counters that show spare capacity exclude the factors that would exceed 60%. In the reported seed, five of six faults are named within 120 s, against three before.

**Still open.** On the sixth link the exported load of 34% is taken for a queue that is full for 37% of the time, and that fits the sampled spans 22 nats better than the fault. Letting the counters rule out every queue would name it. That was not tried, because it needs an evaluation on bursts in deep buffers, which drop nothing.

**Tests.** `CoreLinkCausesTest.blamesNoLoadThatPortCountersRuleOut`, and `blamesNoPartlyFullQueueWhilePortCountersShowSpareCapacity`, which is expected to fail.
