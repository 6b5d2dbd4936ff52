# Bugs between the redesigns

Each part passed its own tests. These showed only in the full scenario checks and the reproductions of earlier bugs.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| `routes send` ended, and no window was published | The check of next hops refused the routes of a rack that the inventory got 15 s later | A stream keeps a route whose prefix has no host of the inventory | `RouteRequestsTest` |
| No alarm for 10% loss on a link that returned from a drain | Its load had "multiplied" from a baseline of zero, so it counted as unknown | A link without usual flows has no such baseline | Scenario `fault-after-undrain` |
| No alarm for a clear latency on a host link | One large record, 75 s after the onset, made the load unknown for two windows, which ended the series of wins | After two export latencies, the rise must rest on two records | Scenario `fault-with-failing-switch` |
| An alarm after 170 s instead of 50 s on a link whose routes flap | Each window without routes ended the series of wins | Such a window is skipped | `RouteFlapsTest` |

The first guess for the third was the advisory that precedes a win; disabling it changed nothing. The first test for the fourth was a scenario that forbids
`no_alarm`. It passed before the fix too: without the reproduction's TCP settings the fault was too weak to be named by any version. The present test has those settings and reads the alarms.

The vectorized likelihood of attribution (f02e560e) was reverted, although its verdicts are equal, because speed work follows the fixes of the wrong answers.

## Not resolved

- Simulation seeds 309 and 352 skip windows for overload under the light load, which `P1_CONNECTED_SENDER_LOSES_NOTHING` forbids. Both throttle most analyzers at once.
  In seed 309 a window took 8.9 s, and four of only six waiting windows were skipped. Either the skip is too early, or the invariant must allow for a cluster that has lost its capacity. Neither was changed.
- `analyze --threads 1` of `small` (seed 77, `--record-rate 100`) took 35 to 38 CPU-seconds in eight runs of a09a53a7, and 36 to 40 in seven of c96d1834, on a busy machine.
  The eighth run of c96d1834 took 162. Its cause is unknown.
