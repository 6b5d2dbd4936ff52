# Bounded ingest memory without deadlock

## Problem

An owner holds a window's messages until the window commits, and the window cannot commit before its slowest
sender has delivered. If a fast sender fills the memory with later windows, the slow one is refused and nothing
ever commits.

## Options

| Option | Why not |
| --- | --- |
| Evict later windows when the oldest needs room | their senders have already reported watermarks based on the receipts, so a window could freeze without messages that a live sender holds |
| Always accept the oldest window | unbounded: a surge becomes an out-of-memory exit, and again on each node that inherits the shards |
| Spill to the segments on disk | the step still reads the whole window, and it adds a second path that runs only in emergencies |
| Reserve half of the buffer for the oldest window | chosen |

With the reservation, the oldest window always has at least half, and when it commits the later ones together
hold at most half, so the same is true of the next.

A single window larger than the buffer remains. Refusing its batches would stop its senders' watermarks forever.
The owner instead gives a receipt, drops the messages and has them looked up after the commit, which answers
`late`. They were never acknowledged, and coverage shows the loss.

A plain bound of 64 windows ahead was the first plan. An unpaced replay at full size would then hold 9 GB on
each of three nodes for no gain, since only the latencies of *small* windows need hiding. Owners accept 32
windows only while they hold under 64 MiB, and otherwise four.

## At the surge's size

Three nodes with 11 GiB heaps took windows of 22M records each, as nine nodes would at 40M records/s, unpaced. Resident
memory peaked at 4.9 GB, with no full collection and no shed message. The two longest pauses were 1.3 s, while the heap
was growing.
