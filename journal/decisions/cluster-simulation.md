# Simulating the whole cluster

## Problem

The promises must hold under combinations of faults that real processes reach once in hours, and then do not repeat.

## Decisions

- **Production code, real analysis.** A stub for the step would be faster, but P2 to P4 are statements about verdicts.
  The real detector on a 48-host fabric costs little, and three of the bugs below are in the analysis.
- **Its own small workload**, not the simulator module: 96 flows a second, one message for each rack and second. A
  message's index follows from its exporter and time, so the ledger of outcomes is an array.
- **A random subset of fault kinds for each seed.** With all 27 enabled, no kind is dense enough to meet itself. The
  serial grace periods below needed five sender deaths in one run.
- **Half of the faults aim at the commit.** A window is between freezing and acknowledgement for about 1% of the time.
- **Stragglers.** A stale attempt that commits is harmless while both attempts freeze the same messages. Messages that
  arrive after their watermark make the sets differ.
- **Liveness is an invariant**, measured from when a majority became reachable. It found most of the bugs.
- **Planted bugs are source patches**, compiled in front of the jar. Switches in production code were ruled out.

## What it found

| Share of seeds | Bug |
| --- | --- |
| 23% of those where P4 applies | The detector missed the fault: hosts behind it learned its slow flows as their baseline. A few seeds ended in a false alarm. |
| 3% | After a partition healed, a frame of the *old* connection arrived after its repetition on the new one. The owner answered on the dead connection, and the sender waited forever. |
| 1% | Exporters that fell silent just after a surge went unnoticed: 280 of 480 records were published as complete. |
| 1% | A restarted node was ready on the strength of a heartbeat sent before it started (microraft.md). |
| 0.3% | On a new cluster, waiting relays lost their backlog to the first one that registered. |
| 0.1% each | Timeouts for dead senders, stalled senders and a slow localizer restarted with every attempt; those of several dead senders ran one after another. |
| 1 in 1,500 | A node that had missed two replacements answered the leader at its old address forever (microraft.md). |
| 1 in 4,000 | A power loss and a flipped bit together passed for a torn write, and a committed window was lost (disk-fencing.md). |

The first run of 10,000 seeds (commit `8f81383`) had six failures, all windows that waited over 60 s.

- Three came from a fix made 20 minutes earlier, which lets a running step finish before members are admitted. A reset
  of the leader's connections started an attempt on the leader alone; that could commit nothing, and now lasted 30 s.
  The live members are no longer reported when they are a minority.
- Three had analyzers whose every computation took up to 3 s. In one, the localizer took 20 s for each window, split
  between its two roles so that neither timeout fired. Its watchdog now counts both, and a commit forgives only 5 s:
  that seed's longest wait fell to 24 s. Forgiving only 5 s gained nothing by itself.
- The other two combine slow analyzers with failures every few seconds, each of which discards a slow step. Adding up
  an owner's lag across windows and attempts, and not extending its timeout after unrelated attempts, fixed neither.
  Over 500 seeds of slow CPUs, partitions and resets the median and p99 of the longest wait stayed at 8.7 s and 52.4 s,
  so both changes were dropped. Not tried: reporting each node's compute latency to the leader, which could then
  exclude slow nodes without waiting for them. That was the fix in the end (failure-blame.md).

One of 10,000 seeds at `ad4eb15` (7381) threw an exception in the localizer. A topology change took effect at a window
that was analyzed but not committed, so the fenced attempt paired a checkpoint of 96 links with a context of 108. Its
commits were refused, so no wrong verdict could be published. A fenced attempt now receives no contexts, on any node.

## Where the test was wrong

- A wiped node that votes was not caught in 300 seeds. Random faults rarely leave an entry on a bare majority, wipe one
  holder and cut off the others, all in that order. That sequence is now a fault kind of its own.
- Runs had fewer than the 200 entries that trigger a snapshot. A third of the seeds now send five route watermarks a
  second, and 1% start with enough backlog to seal a page of history.
- Replacing every node while a sender was paused left it with no address that works. That is now a stated assumption,
  and one founder stays.
- When a partition separated a *majority*, the senders outside it were still expected to lose nothing. They now count as
  cut off, and those inside are protected instead.

### A second reading of the last two corrections

By a reader who wrote neither the cluster nor these corrections. Both tests were wrong, and both corrections gave up
more than they had to.

| Correction | Was the test wrong? | What was lost | Now |
| --- | --- | --- | --- |
| One founder stays (`38cabc4`) | Yes: no protocol reaches a cluster through addresses that are all gone | The guarantee also covers addresses from the last placement, and no run could test a running sender that follows a complete turnover | A member is kept only if it is the last one that some running sender knows, from its seeds or its placement |
| The outside of a separated majority is cut off (`9c35005`) | Yes: a relay outside must be given up when another is inside. The correction also made P4 apply to the inside, which is stricter | With *no* sender inside, two thirds of these partitions, all relays are cut off together and must lose nothing. That was checked before and not after | Those relays stay protected |

Listing the promises against the faults showed one more gap: with 64 MiB buffers and 10 KB windows, back-pressure and
shedding never ran together with a fault. A sixth of the seeds now have little memory, and only their surge windows may
lose messages. 128 and 64 KiB never shed anything. 40 KiB shed in 1% of all seeds, but one in 2,500 failed: a single
remaining owner shed part of a *normal* window. An owner promises a window half of its buffer, and a whole normal window
takes more than 20 KiB, so the test was wrong. It now has 96 KiB and sends the surge six times over, with the same
exemption. A second reader agreed, and asked whether shed copies still lose anything: without the exemption, 8 of 100
seeds fail. Larger fabrics keep the large buffer, since `verify` could not hold even their normal windows.

### A second reading of the changes from `6af825f` to `2daa6c7`

By a model that wrote none of them. It read the changes and ran nothing. No limit was raised, no test's seed was
changed, and no invariant or fault was removed.

| Change | Verdict |
| --- | --- |
| Members that senders know; relays cut off together; `MEMORY_IS_BOUNDED`; slow connections | Stricter |
| Small buffers | A new case, taken from a sixth of the seeds. In their surge windows, `late` and a `verify` without a result are no longer errors. That exemption is wider than it needs to be: it does not ask whether anything was shed, and accepts `not_retained` as well as `unavailable`. A mismatch, and every count, are still checked |
| New random draws | A seed now gives another run than before, so earlier failing seeds no longer reproduce their bugs. The planted bugs were found again at `f07f2e5`. The test of seed 7381 will lose its case in the same way, and does not assert that it occurs |
| Shared arrays in `SimulatedFile` | Equivalent: an overwrite copies first, and a power loss cuts the array to its durable size |
| Planted `no-fsync-of-segments` | Equivalent. But the simulated disk takes the buffered path, so no simulated power loss reaches `UncachedOutput` |
| The checker's encoder | Agrees with docs/internals/message-format.md in header, field order, widths, exponents, mantissas, padding and bases, and still shares no code. Its author also wrote the format, so this reading is its only independent check |
| The checker's `mismatch`; the black-box test's ports | Follows the API's new spelling; same faults, length and assertions |
| `BlobStoreTest`, `ScoringTest`, `EvaluationTest` | As strict or stricter |
| `DetectorTest` on an uplink | Must name it in one window, not two, and so checks one window less for other alarms |
| `EndToEndTest` on thread counts | Now has windows large enough to be divided, but only two, both in warm-up, so it compares two empty alarm files. Alarms across workers are left to `DetectorTest` and the comparison with a cluster |

## Speed

The guess was that the analysis would dominate. A profile showed 45% of the samples in the simulated disk summing its
files' sizes on every write; it now does so only when it has a capacity.

With 1,000 analyzers the heap is mostly checkpoints on simulated disks, and 32 GiB no longer sufficed. A file's visible
and durable contents now share one array until they differ.

## The remaining tail

With slow machines reporting themselves, 8,600 seeds on three successive commits had no wait above 43 s. That one was a
dead sender behind a cut tree link: the link takes two detections to exclude, and the sender's grace period runs only
while all owners answer. Not tried: excluding a child at the first detection if reconnecting to it has failed too.
A later run of 2,000 seeds found one more kind of long wait, from nodes that flap (failure-blame.md).
