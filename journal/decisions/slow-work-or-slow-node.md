# Slow work or a slow node

## Problem

On 24 analyzers with dual-homed hosts and bundles, the first window of a surge took over 45 s. `LocalizerWatchdog` replaced the
localizer three times, each successor began the same window again, and nothing was published for three minutes. The watchdog measured
how long a localizer took, which says nothing about its machine unless another machine has done the same work.

## Which rules had this flaw

| Rule | Compares | Finding |
| --- | --- | --- |
| 20 s behind real time through its own work | With the clock | The livelock. Each process had its own timeout, which grew by only 10 s for each attempt |
| Three slow decodes of the checkpoint | With its own best time | Also fires when the decode becomes dearer on every node. It did so in a test that only raised the cost everywhere |
| An owner 12 s behind half of its siblings | With other owners, on other records | The owner of a hot rack is excluded, and the next owner gets the same records. Also applied to the localizer's own workers while its step occupies the cores |
| A fixed computation, in an attempt's first minute | With the others, on the same work | Sound, but it stopped after one pass, and never ran during a step |
| 15 s behind the log | With the leader, on the same entries | Sound. The event loop applies the log, and does not wait for the compute pool |
| `ComputeMonitor`, 150 ms for 0.1 ms | With a constant | Kept. It has its own thread, and the leader ignores it if over half of the nodes report it |
| Rebalancing that interrupts a step | Predicted costs | No livelock. It needs the loads of two windows of the present attempt, and only one frozen, so each attempt commits a window. It can still be useless for a hot rack |
| Skipping | | Waits for frozen windows, and restarts nothing |
| A joining member | | Restarts a step once, after 30 s. Kept, because the step's copies may need that member |

## Options

1. **Double the timeout in the whole cluster.** A window of 60 s would still be begun three times, and a blocked successor would be found later. Not built.
2. **Repeat the window on a second node, and take the first result.** This is the exact comparison. But it sends 55 MB of checkpoint and 79 MB of
   summaries at the moment of overload, and occupies an owner's cores for the whole window, since a step cannot be cancelled. It suits standbys that already have the state. Not built.
3. **Let lateness start a comparison, and let only the comparison decide.** Chosen. `SpeedComparison` times one computation on all participants. A thread
   that hangs does not slow that probe, so the compute pool's CPU time tells blocked work from long work. Both the watchdog and the parents in the tree use it.

The probe grew from 0.03 s to about 0.2 s, to span several periods of a CPU quota. It runs every 4 s, and only while a window is over 5 s old.

**A wrong guess.** The first version allowed any computing node a factor of `1 + 1/threads` for sharing its cores with the probe. A serial step leaves cores
free, so a localizer at a third of the speed then kept its role for good. The allowance now follows the measured number of busy threads.

**A second one.** The longer probe shared one thread with that of `ComputeMonitor`, which then waited behind it and reported the node as slow by its constant limit.
On machines that are all loaded, that would again have excluded nodes without a comparison. The two probes now have a thread each.

## Results

`SlowWorkTest`, in simulated time, on the same test code before and after.

| Case | Analyzers | e9d04f72 | Now |
| --- | --- | --- | --- |
| One window takes 60 s on every localizer | 3 | 3 takeovers, published after 127 s | None, 65 s |
| | 7 and 16 | 4 takeovers, 171 s | None, 66 s |
| Every window takes 9 s, 23 windows | 7 | 5 takeovers, 214 s | None, 203 s |
| One owner has 60 s of work | 3 and 16 | Excluded after 20 s | Keeps its shards |
| The localizer hangs | 3 and 16 | Replaced after 28.5 s | The same |
| The localizer runs at a fifth of the speed | 3 | 58.8 s | 33.8 s |
| | 16, without shards | 32.6 s | 27.1 s |
| It runs at a third of the speed, with steps of 4 s | 7 | 43.1 s | 43.1 s |
| An owner runs at a fifth of the speed | 7 | 24.9 s | 24.9 s |

The times include the wait for the affected window, and the leader's 3.5 s before it acts on a report. In the fourth case the test's cost stays with the machine,
so the old exclusion ended the wait there. With a hot rack it would not.

On real processes, three analyzers shared four cores of a busy machine at 400,000 records/s, and the localizer ran for 20 ms of every 100 ms. In one run each,
e9d04f72 moved the role after 27 s, by a rebalancing, and its longest delay was 20.6 s. Now the comparisons ended the role after 30 s, and the longest delay was 15.6 s.

In two such runs the excluded analyzer had no role again after two to three minutes: `NodeSpeeds` kept the speed that it had measured during the throttling, and measures only owners.
It now discards the speed of a node without a role, and the role returned after 71 s in one run.

## What remains

- Waits for storage and for the checkpoint's fetch still end by a timeout that grows by 10 s for each attempt. Storage counts only once all owners have stored their
  indexes, so it is partly a comparison.
- The probe fits in the cache. It misses a machine that is slow only through swapping or a small heap, unless the collector's pauses slow it too.
- `NodeSpeeds`, `CostMeter` and `LoadTracker` weigh owners for the placement, and exclude nobody. They and `ComputeMonitor` are still separate estimators.
