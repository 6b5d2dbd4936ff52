# Reducers and the exchange of counts

## Problem

The partitions existed, but all ran on the localizer. On 24 analyzers of 4 cores in three sites, a window of a million hosts at 20M records/s took 6.4 s, and 13 of 25 windows
were skipped (367c65ff). The count summaries brought 136 MB to one node, which merged them for 1.6 s and then took 2.0 s for the candidates. The owners were 80% idle.
[The manual](../../docs/internals/link-partitions.md#reducers) describes the result.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| How do the rounds reach the reducers? | Straight from the localizer, one message to each | Through the tree. That adds a hop and a merge to each of three rounds, for replies that cannot be merged |
| How does a reducer know that it has all counts? | A fixed set of senders, each of which sends one message for each exchange id, even an empty one | Having the tree report who sent what, and the localizer tell the reducers. That costs a round trip |
| Who splits above 32 owners? | The 32 members with the largest subtrees. The others pass whole summaries up, as before | Making the reducers the roots of the subtrees, as the design had it. That ties the tree's shape to the partitions' placement, and a fabric with 16 partitions would have only 16 mergers |
| Who can be a reducer? | Only a participant | Any live member. A leader of e9d04f72 watches only participants, and every rule about failures would need a third role |
| How are partitions placed? | With the shards' own balancer, in the zone of the owner of the partition's middle switch | By the zone of the region's senders. That is unknown in the first attempt, and wrong if the shards have left it |
| A window without messages | The reducers answer with nothing, and the localizer repeats the count with the parts of an empty summary | Adding an empty summary to every window, which costs a worker's tables |
| A small fabric | The localizer runs all partitions, and the summaries come up the tree | An exchange with one reducer. It uses six connections between sites instead of two |
| When is a reducer slow? | The owners' rule, counted only once the reducers have all inputs | Counting from the request. With two reducers, a busy owner would have had both excluded |

The rejected options were reasoned about, not built, except that the first version did have an exchange with one reducer.

## Results

**A million hosts**, on the cluster above, one run each. f6f970d0 also has the stored blobs of the partitions, the filter in the coverage round, and other changes, so the table does not show the reducers' gain alone.

| Medians in ms | 367c65ff | f6f970d0, steady state |
| --- | --- | --- |
| Merging the counts, and the reducers' count round | 1,600 | 458 and 136 |
| From the counts to the candidates | 2,000 | 470, of which the localizer computes 357 |
| Conclusion | 1,500 | 1,300 |
| Encoding | 1,000 | 43 |
| Storage | 1,300 | 144 |
| Summaries that reach the localizer | 136 MB | 2.9 MB, and 6.4 MB of replies |
| A window | 6,400; 13 of 25 skipped | 3,200; none skipped, and exact counts |

The busiest analyzer used 1.31 times the mean CPU time. The target of 2 s was missed.

**One and three analyzers.** A fabric of 96,192 links with 11M records in 90 s was replayed at twice real time, on four cores of a machine with a load of 25 to 55. The commits alternated. The delay is the median of the
last eight windows, and the CPU time is that of all analyzers from their start. The newer commit has other changes too.

| | 367c65ff | 9bb96af0 |
| --- | --- | --- |
| One analyzer, delay in ms | 826, 724, 754 | 563, 659, 643 |
| Its CPU time in s | 53, 60, 58 | 56, 64, 61 |
| Three analyzers, delay in ms | 896, 959, 734 | 802, 849, 769 |
| Their CPU time in s | 81, 86, 80 | 91, 97, 93 |

Three analyzers use 13% to 16% more CPU time in so short a run. The likely cause, not profiled, is that each of them compiles the partitions' code. The 18 digests of three analyzers equal those of `analyze`.

## What went wrong

**A cut between two groups could have stopped the cluster.** The leader blamed each member that reported several failed peers. In a tree, that is one parent. With an exchange, both sides of a cut report several, so
all of them were excluded, and the limit of half the members then readmitted some of each side. `SiteCutTest` with unknown zones failed. Three changes were needed before it passed on six seeds:

| Change | Result on that test |
| --- | --- |
| The leader excludes a greedy vertex cover of the failed pairs | Still two attempts for each further pair |
| After an attempt that failed in this way, the first report excludes | 5 of 6 seeds pass. Each attempt had other reducers, and so found other pairs |
| Senders probe each other at the start of an attempt | 6 of 6 |

The cover also counts a member once that many accuse. Otherwise one reset of its connections would look like a repeated failure.

**A greedy cover can exceed half of the members, although a majority is connected.** With a minority cut from random peers, one of 160 simulated runs on 4 to 15 analyzers never published again: it needed
five exclusions of nine, the limit evicted the oldest, and five attempts repeated in a cycle. Without reducers, that run was 20 s late. The limit is now three quarters once it has been exceeded twice without a commit. In 200 further runs on 7 to 15
analyzers, the longest delay was then 35 s. A minimum cover would keep more owners, but takes exponential time on the leader's event loop, and was not built. One run of the 40 before these was 60 s late, because the
cover kept a localizer that could not store on a majority, and its timeout had grown with each attempt.

**An idle window left a request open.** Its commit does not wait for the reducers' blobs, and a reducer forgot the request for its receipt at the commit. The localizer kept the whole step for that call, counted the reducer
as lagging, and reported it when the request timed out after 300 s. Both sides now end a window's requests at its commit.

**Lossy links between sites hurt more.** A round ends with the slowest of many connections, and there are more rounds. With 10% of the packets dropped, the backlog is still published. With 30%, four seeds left 6 to 21 windows
unpublished, where at least three of them leave at most 2 without reducers. It is listed under known-32. Without reducers, the share of delayed seeds is unchanged: 6 of 60 left more than
2 windows unpublished at 9c814a26, and 4 of 40 at 367c65ff. The worst left 31 against 8, after members had dropped out of the control log.

**The control fields first preceded the query.** A node that has just been upgraded still gets the old localizer's requests, and would have parsed their query as those fields. They now follow it.

**Two tests depended on timing.** `assertOfflineDigests` read the acknowledged batches before the last acknowledgements had arrived. `CopyRecoveryTest` assumed that the periodic repair does not run within 10 s of a kill, which held for
three of six seeds without reducers too.

## The merges

After the first run, the two merges through the tree took 0.3 to 0.6 s for a few MB. At a million hosts, the profiles put most of it into the remote records, which were decoded and encoded again in the split and in the exporter partitions
(c72e8bca removed that). 9bb96af0 has three further changes, and **their gains have not been measured on many machines**:

- A node merges the summaries that have arrived while it waits for the rest. The merge in a zone's root was about 0.1 s a window in the profile.
- The first query omits a model that was announced. The localizer sent it to nine children and each of two of those to seven, on the critical path.
- Later windows stay paused until the split has ended.

## What stands in the way

- In the plain fabric's surge, `counts_merge` took 372 ms, while splitting and merging were 1% to 3% of the owners' samples. The rest is waiting that no profile shows. The candidates are the owners' event loops, which also
  encode segments, the segments' copies on the same links, and TCP's slow start after an idle period. The debug log of the package `tree` has a line for each hop.
- An exporter partition is indivisible, and its reducer ended nearly every count and coverage round. In one window it worked for 230 ms, while half of the reducers needed under 40 ms.
- A rebalancing in a backlog cost 4 s at a million hosts, and 9 s in the redundant fabric's surge. Senders repeat every open window of a moved shard, and a worker that loses a shard counts its others again. A move that takes effect from
  a future window would avoid both.
- In a backlog, the preparation (0.25 to 0.45 s) and the count round follow the previous conclusion. The owners' query needs the sFlow histories from the prepare round, so it is not sent ahead.
- Every new attempt loads all partitions again, also on reducers that keep theirs.

## The simulation

Seeds 1 to 300 passed at b53ac32a, 301 to 360 just before 9bb96af0, and 119 of the seeds 401 to 520 at 876a9c43. So did 8 seeds with 60 analyzers, and 60 with failing reducers among four other kinds of fault.

Seed 407 fails, because windows are skipped under the light load. `SLOW_CPU` delays every task of the compute pool by up to 3 s, and there it hits all three analyzers. A step is now about 14 such tasks in a row instead of about 9,
so a window takes 20 s, and the cluster skips as it should in an overload. With `--nodes 3 --faults SLOW_CPU`, 1 of 100 seeds fails in this way, against none at 367c65ff. Joining the reducer's three first tasks would only lower that rate.
The invariant is unchanged. To pass, it would have to allow a skip while a majority of the analyzers is slow.

## The chain of serial tasks

A trace of the compute tasks of seed 407 showed that splitting and merging were one task of the chain. More time went into contexts: the localizer, the reducer and the owner of one node each asked
for the same window's, and each request was a job behind those that apply routes. `ReducerTest.windowOfABacklogTakesAtMostTwelveSerialTasks` gives every task 100 ms, and measures 14.2 tasks a window before these changes and 11.2 after.
Their gains were not measured apart.

- A node keeps the contexts that have all routes until their commit, and its roles share them.
- A reducer requests the next window's context when it loads a window.
- A reducer decodes its partitions' state in the task that creates them, which runs while the localizer is created.

What remains is the localizer's creation, four rounds of two tasks each, the workers' count and the split. Joining the split with the last worker's task would save one more, and was not built.

**This does not end the skips.** Seeds 401 to 500 pass, but the change gave seed 407 other faults. With `--nodes 3 --faults SLOW_CPU`, seed 36 of the first 100 fails as 407 did. All three analyzers are slow there too,
and a rebalancing that readmits one of them makes one window take 28 s.

**The tree's second level costs little.** In 30 windows of the plain fabric's surge on 24 analyzers, the root of a remote zone had half of its counts after 84 ms and the last after 198 ms, and merged them in 9 ms more.
For the evidence, the medians were 26, 54 and 7 ms. The rounds wait for the slowest owner and for one round trip between sites, so the tree is unchanged.
