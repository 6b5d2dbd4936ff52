# Whom to exclude when the leader sees nothing wrong

## Problem

The leader's liveness view covers dead and cut-off nodes. It does not cover a broken link between two
followers, an owner that senders cannot reach, or a node whose disk or cores hang while its event loop answers.
Each of these stops every window, although a healthy majority exists.

## Options

| Option | Why not |
| --- | --- |
| Route around the link: relay tree requests and batches through third nodes | a second data path, and no help against slow nodes |
| One deadline for each window, then a new attempt on random nodes | an overloaded cluster restarts forever, and with 1,000 nodes the culprit is rarely left out |
| Exclude whoever is accused, at once | when 49% of the nodes fail, the survivors' accusations arrive before the leader's own view changes; and a node that reaches only the leader accuses everyone else |
| Accusations with a delay, a second chance and a limit | chosen |

The leader waits 3.5 s, longer than its own detection. One failed request only restarts the attempt. A node that
accuses several live ones is blamed itself. A node is a straggler only relative to half of its siblings, and the
timeout grows with each attempt that commits nothing. At most half of the live nodes are excluded, oldest
exclusion out first; a sender's complaint is ignored if it does not fit, because then the sender is what is cut
off.

## Result

Simulated time from the fault until all pending windows are acknowledged, five nodes, one seed
(`PipelineFailureTest` at 0c1b824):

| Fault | Seconds |
| --- | --- |
| owner killed; localizer paused; leader and localizer lose power; all restart | 0.2 to 6.5 |
| sender cut from an owner or the localizer | 7.9 to 8.8 |
| one-way cut of a tree link; localizer reaches only the leader | 15.5 |
| full or hanging disk | under 9 |
| hanging cores | 20.4 |

The cut link takes two detections, the price of not excluding a healthy node for one reset connection.

With 120 simulated nodes, of which 41 were slow but never by 12 s in one round, a window took 10 to 20 s, and
returning nodes caused an attempt every 7 s: no step ever finished. Lag now adds up over a window's rounds, and an
attempt that only admits members waits for the running step.

## Slow machines

Two of 10,000 seeds still waited over 60 s. The cause was not a wrong timeout but that slowness was only ever
*inferred*, from 12 to 20 s of waiting within one attempt. Each unrelated failure discarded that evidence, a new leader
forgot the exclusions, slow nodes were found one after another, and the replacement for a slow localizer could be the
next slow node.

| Signal | Verdict |
| --- | --- |
| Add up the lag across attempts | Tried earlier, with no gain: it still needs a window to wait |
| The delay of an empty task in the compute pool | Measures load. In a backlog the busiest node would be excluded, then the next, down to half of the cluster |
| The duration of a fixed 0.1 ms computation on a thread of its own, twice a second (chosen) | Measures the machine. The node judges itself and says so in every Raft response, so a new leader knows at once |

A node is slow once its probes have exceeded 150 ms by 1 s in all, which takes at least three of them. That catches
throttling and swapping, not a machine that is five times slower; the timeouts remain for that.

Longest wait of a window, seeds 1 to 300 with `--faults SLOW_CPU,PARTITION,CONNECTION_RESET`:

| Code | Median | p99 | Maximum |
| --- | --- | --- | --- |
| `6af825f` | 8.7 s | 51.1 s | 58.6 s |
| With the probe | 3.7 s | 20.5 s | 30.5 s |

In the three worst seeds of a later run with all faults, the wait was the 10 s and 25 s for which a dead or stalled
*sender* is waited for, plus a failover.

## Nodes that flap

After about 13,000 runs without a long wait, seed 8610 of `fa571ed` waited over 60 s. Nine of 21 disks took about as long
as the heartbeat timeout, so those nodes left and returned every few seconds. Each departure ended the attempt, and each
new attempt gave shards to the ones that had returned: 19 attempts and no window. The probe does not see disks.

A process now has no role for 20 s from when it dropped out. Counting from its return would also have idled the nodes
that come back after a long partition. Having nodes report slow syncs was rejected, since saturated disks have them too.

The fix changed that seed's faults, so the case was forced with a patched injector: groups of up to nine of 21 disks
with a latency limit of 3 to 6 s, for 80 s. 19 of 45 seeds failed before and none after, but the longest wait is still
56 s. In that run a commit took 8 to 14 s, with the leader's disk among the slow ones, and the coming and going of nodes
without a role restarted the attempt after each commit, which discarded the windows behind it. Not tried: ignoring such
changes for longer.

## Work that a failover did twice

Found by reading, for the case that half of the nodes must carry a surge and its backlog. Their separate gains were
not measured.

| Before | Now |
| --- | --- |
| Shard loads lived in the leader's memory. Its successor took uneven traffic for even, found the layout unbalanced, and cut new ranges: everything was sent again, to the wrong nodes | The loads are logged with the attempt |
| A pending segment with one unreachable holder was stored again three times. With 7 of 16 nodes gone that is about three quarters of them | Its copies are synced and stay so. It is stored again only if a holder has restarted |
| Repair copied the lost nodes' whole retention at full speed, beside the backlog | One segment a second while there is a backlog |
| The leader could rebalance 15 s later, discarding steps | Not for 60 s |
| A new leader waited 2 s for members that had never answered it | 0.75 s after its majority has |
| Each localizer had its own 20 s, so a window that is slow everywhere could pass from one cold JVM to the next | The timeout grows with attempts that commit nothing |
