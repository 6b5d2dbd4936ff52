# accuracy-10: a fault on a link under half full was dismissed as congestion

Found by an independent model testing accuracy. Under packet sampling, bulk flows raised six uplinks to under half of their speed, and each gained 4 ms.

**Cause.** `Congestion` allowed up to four times the exported rise of the load, whatever port counters showed.

**First fix.** On a core link without a surge, counters that show spare capacity exclude the factors that would exceed 60%. In the reported seed, five of six faults were then named within 120 s, against three before.

**Second cause.** On the sixth link the exported load of 34% was taken for a queue that is full for 37% of the time. The spans between sampled packets fit that as well as a delay of all flows: from 6 nats worse to 19 better. Congestion then counted as established, which publishes nothing and discards the link's score.

**Second fix.** If counters show spare capacity on a core link whose best fit is a steady delay of all flows, congestion that is not ruled out is an ambiguous cause. The link gets a `host_or_link` advisory, and keeps its evidence. All six faults are named within 30 s, and have their alarm within 95 s.
The odds that an alarm needs are unchanged. Eight fresh runs with port counters had 200 events, 120 of them bulk flows on core links, and no alarm and no `host_or_link` advisory.

**Not decidable.** A load that fills a deep buffer in short bursts for a third of the time delays a third of the flows, drops nothing, and leaves the counters a mean of 34%. A fault that delays a hash of a third of the flows beside a steady load has the same records and counters, so it still counts as congestion.
The former expected failure demanded a link fault for those inputs, and was replaced.

**Tests.** `PartlyLoadedLinksTest` simulates the reported scenario and seed, with its link at 34% load, and requires that exactly the six faulty links are named within 40 s. It fails without the second fix.
The causes are tested in `CoreLinkCausesTest.blamesNoLoadThatPortCountersRuleOut` and `reportsCongestionBesideSpareCapacityOnlyIfSomeFlowsAreSpared`.
