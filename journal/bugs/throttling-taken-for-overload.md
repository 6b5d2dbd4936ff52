# Throttled processors were taken for overload

Seeds 309 and 352 of the cluster simulation skipped windows under a light load. More than half of the analyzers were throttled, so the leader could not
exclude them, and a window took 9 and 14 s. `SkipPolicy` extrapolated that time and skipped when the oldest window had waited only 30 and 35 s.
The throttling ended 17 and 14 s later, after which the whole backlog would have taken about a second.

| Option | Result |
| --- | --- |
| Skip at the last moment that still meets the deadline | Not built. By the traces it postpones the skip of seed 309 by two windows, and that of 352 not at all: its service times equal those of three times the capacity |
| Discard the samples of throttled time | Not built. A cluster that stays throttled would never skip, and its delay would have no bound |
| **Do not predict from throttled time** | The answer to each probe now says whether a participant's `ComputeMonitor` reports throttling. While a retained sample has such time, a skip needs the next window to be over 120 s late |

After its first skip a backlog follows the ordinary rule. The limit is on the backlog's age and not on a timer, so a new localizer does not restart it.

**Cost.** If most machines stay throttled, the first skip comes later: by calculation after about 165 s instead of 55 s, at 14 s a window. A fault that
starts in the second half of that time can be named late.

## The same with a slow disk

With that change, seed 185 failed: one disk of a bare majority took 2.7 s for a write, a window took 9 s, and the skip came when the oldest window had waited 30 s.
So throttling was one case of a wider fault: a skip cannot be undone, but was made as soon as it was predicted. Any backlog that grows now postpones its first skip to
the last commit after which a skip still meets the deadline. At three times the capacity that is one or two windows later.

**Test.** Seed 52 with `--nodes 3 --faults SLOW_CPU` failed in the same way before the change, and is in `SkippedWindowsSimulationTest`.

## known-30: throttled analyzers named faults late

The first fix let results become 120 s old before a skip, so a fault in the skipped span missed its deadline. The second fix made it needless: every backlog that grows now goes on
in order for as long as the deadline allows. The rule for throttling is deleted, with the byte that each answer to a probe had for it.

With this rule put into ce52794b, where seeds 309 and 352 still draw their throttling, both pass without a skip. So do seeds 1 to 120 with `--nodes 3 --faults SLOW_CPU` today.

**Cost.** Throttling that lasts until the deadline now skips windows, even if it ends a moment later. Until then it looks like overload, and the relays keep those records.

**Test.** `PublicationDelayTest.startsToSkipWithinEightySecondsWhileTheMachineIsThrottled`, and `SkipPolicyTest.skipsABacklogThatWouldMissTheDeadlineUnderThrottling`.
