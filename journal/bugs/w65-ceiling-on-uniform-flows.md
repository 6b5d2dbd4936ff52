# W65: a ceiling on a host link with uniform flows was not named

Found by the black-box checker (6 of 10 ceilings), and by an independent model that recorded histories (12 of 20).

## Causes

1. If all flows have about one throughput, a ceiling and a factor give nearly the same durations. The ceiling's grid has steps of 1.35, so a slow host won by a few
   nats, and cleared the link. That is [W64](w64-uniform-slowdown.md), whose fix does not depend on the grid.
2. `Interruption` took the whole fault for one pause of the host, and removed its flows from the sample: 22 of 1,083 were left. Flows of 200 ms or more count as stalled,
   and the ceiling made all flows last 300 to 1,500 ms. But a host that has stopped cannot begin and finish transfers. A run in which it does so for over a tenth of the
   flows is no longer an interruption.

## Result

`analyze` on 1,000 s of the checker's workload at 20,000 records/s, with its withheld messages: d35e9d7 names 2 of 5 ceilings, after 43 and 48 s. Now all 5 are named,
after 18 to 33 s. The 17 loss faults have the same times.

On the first 950 s of d35e9d7's own checker workload with `--regions 3 --rate 100000 --start-at 1800000000`, d35e9d7 names 1 of 5, and the new build all 5, after 18 to 33 s. The run on a
cluster with random faults was not repeated.

## Cost

Not measured.

## Tests

`UniformSlowdownTest.namesACeilingOnFlowsOfOneThroughput` and `CausesTest.takesSlowTransfersThatAHostCompletesForNoInterruption`.
