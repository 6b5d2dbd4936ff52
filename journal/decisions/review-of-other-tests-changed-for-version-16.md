# Review of the drain, coverage, partition and input tests that changed for analysis version 16

Each area was read by a model that had written neither its code nor its tests, and that also tried to break the change. [The alarm tests](review-of-tests-changed-for-version-16.md) have their own review.

## What the reviews found in the product

| Area | Find | State |
| --- | --- | --- |
| Horizon | A paused sender, repeated attempts and a returning sender each gave a wrong digest. A shortened horizon left a window complete that lacked a fifth of its records. A slow sender never expired | Fixed; `short-horizon` and `uncounted-headers` remain |
| Partitions | A switch without a path to a host failed the step. After an upgrade, an sFlow fabric's links were unmonitored for a window | Fixed, except when that first window is empty |
| Partitions | By reading: an exception in deferred learning recurs in the next window, so skipping cannot cure it, and the escalation discards the baselines | Open, not observed |
| Partitions | Checkpoints do not store the layout of pods, so a change to `PodFinder` needs a migration | Open |
| Kafka | A queue that took over 3 s to write made its partitions idle, and lost records. The slowest partition's buffer had no bound before the exporters were listed. Offsets passed records that were ahead of the connector's clock | Fixed; the last has no permanent test |
| Drains | A dual-homed host's cable was safe while its other rack's load was awaited. The test of feeds-2 passed only because it checked one window | The first is fixed, and the test now checks every window |

350 fresh seeds of the cluster simulation passed. About 110 random runs gave equal queries and digests for partitions by region on one thread and by pod on three, without a prefetch. A live restart and a rolling
upgrade from e9d04f72 passed, except for the message of the old build on an upgraded directory (`downgrade-halt`).

## Tests that are weaker than before

| Test | Change |
| --- | --- |
| `LocalizerShareTest` | It computes the share as if partitions ran on all analyzers, which the cluster does not do yet. It is still an expected failure |
| `DrainObserverTest` | It warms up for 18 windows instead of 14. Several cases with only flow records gained port status, one wait grew from 4 to 6 windows, and a return with only an advisory is no longer tested |
| states-4, states-7, states-18, late-relay | They pass only with the input that the design asks for: port status, the holder's report, or a declaration |
| `MissingInputPropertyTest` (new) | It tolerates a gained grant up to a true load of 85%, or 100% beside a blackhole |
| `AppendClockTest` | Deleted. A slow broker's records are now refused and reported |
| `SequenceVariantsTest` | NetFlow v9 may overstate its loss 1.6-fold |
| `BurstCoverageTest` | Two former expected failures leave out the last window |
| `OfflineComparison` | It trusts the stored length of a horizon, and accepts two more objections to a drain |

`SaturatedSiteLinksTest`'s expected failure now searches seeds 1 to 32, which include its former four. `SenderTimeoutTest` pauses its sender for 8.5 s from the first attempt, instead of 6 s from the last node's return.
The reviewer's own change to `HorizonTest`, whose dead sender now advances in real time, has had no second reader.
