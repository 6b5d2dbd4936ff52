# The sender

## Which receipts survive a failover

A sender may advance its watermark only over batches that their present owner holds. After a new
attempt it must know which those are. Options, compared by reasoning and not built side by side:

| Option | Problem |
| --- | --- |
| Resend everything | About 10 s of all traffic after every failure, at the worst moment |
| Keep a receipt if the owner and its incarnation are unchanged | A shard can move from A to B and back while the sender misses the middle attempt; A has dropped the batch, and its messages end up late |
| Ask the owner about each batch again | Right, but another frame and a round trip on the failover path |
| `since_attempt` for each shard (chosen) | None found. One comparison covers moves, restarts and missed attempts |

The first version had `since_attempt` for each node and batches for each owner. Batches of one shard
replaced them, so that an owner never has to split one.

## A window larger than the buffer

Nothing is acknowledged before the sender's own watermark passes the window, so a hard bound
deadlocks. The bound applies only while the oldest unacknowledged window is closed. Memory is then
the larger of the buffer and one window plus the lateness. `SenderTest` runs with a 1-byte buffer.

## No timer between windows

Nodes push their status at each commit, the sender sends a heartbeat as soon as its watermark enters
a new window, and replay sends a window's routes before its last message. In simulation eight windows
pass with a 1-byte buffer in less than one 250 ms tick. At commit daf50f9, an unpaced replay of
`small` (66 windows, 2.5M records, three local nodes) published a window every 17 ms and took 4.0 s
with the JVM's start.

## Finding the majority

A sender's owners and localizer can all be in a minority that still answers. It therefore keeps
eight spare connections, and rotates them after 6 s without a commit. Silence is counted in ticks,
so that a pause of the sender is not blamed on a node.

## What the cluster simulation found

In 3% of seeds a sender waited forever for a committed window after a partition healed; the likely
cause was an answer sent on the old connection. The model cluster of the unit tests had not shown it.
The sender now also resends a batch whose window has been committed for 10 s.

## Cost

At commit ebdaab0, `bench --set duration_s=70 --threads 4` at 3.8M records/s on a loaded machine:
133 ns per record after warm-up, garbage collection included. In the sending threads' profile, decoding
dominates; the shard lookup and batching are under a tenth.
