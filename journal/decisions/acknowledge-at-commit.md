# Acknowledge at commit, and keep records out of consensus

## Problem

An acknowledged record must count in exactly one window, a published window must never change, and any
majority of all analyzers must be able to go on naming faults, at 4M to 40M records/s.

## Options

The figures in this table are from the design study, not from this code: three one-core JVMs with fsync, in
CPU-seconds per GB over all three.

| Data path | CPU-s/GB | Why not |
| --- | --- | --- |
| Raft log of records (Ratis) | 19 to 28 | a group of three stops when two of its nodes fail, whatever the majority of the cluster |
| Raft log of records (SOFAJRaft) | 26 to 39 | the same |
| Kafka | 16 to 89 | the same, and failover took 8 to 12 s |
| Plain replicated append, acknowledged on arrival | 3 to 8 | a cut-off minority can hold acknowledged records that the majority never sees, so the majority must either wait or revise a published window |
| Plain replicated append, acknowledged when the window commits | 3 to 8 | chosen |

At 21.5 bytes a record, 20 CPU-s/GB would be 430 ns of a total budget of 800 ns.

With the acknowledgement at the commit, the senders are the source of truth for everything uncommitted. The
analyzers' copies are then never needed to make progress, which removes fencing, quorum reads and recovery
from the data path. The price is that senders buffer about 10 s of data.

## Decisions inside that design

- **Only the localizer knows the senders.** Owners could each track every sender's watermark, but that is
  senders x owners heartbeats, and owners could disagree on who has expired. Senders instead report a
  *delivered* watermark, backed by receipts, to one node.
- **Receipts survive an attempt if their shard does.** Each shard carries the attempt since which its range and
  owner are unchanged. A first draft had senders confirm every batch again with a payload-free frame; comparing one
  number on both sides does the same without a round trip, and is also right for a sender that missed an attempt in
  which the shard was elsewhere.
- **No retransmission inside an attempt.** Retrying tree requests needs idempotent rounds and cached summaries of
  10 MB. Since a new attempt keeps the owners' data, any lost message simply ends the attempt. A reset connection
  costs up to 4 s this way, and there is one recovery path to test.
- **A fourth outcome, `expired`.** With only acked, late and retry, a message whose index is past retention must be
  answered with a possible lie or be retried forever.
- **Lookups do not use the placement.** The manifest lists each owner's exporters, 28 KB a window at full size.
  The alternative, keeping every old placement and its topology, would tie their retention to the manifests'.
- **The input checkpoint is stored with each window's segments.** Periodic checkpoints would make `verify` replay
  up to a period of windows and fail if any one of them has lost a segment. The cost is 6 MB a window beside 420 MB
  of messages, written while the step runs.

## What went wrong

A repeated batch first *replaced* the connection on which its answer was due. The whole-cluster simulation
showed, in 3% of its seeds, frames of the abandoned connection arriving after the repeat once a partition had
healed; the answer then went to the dead connection and the sender waited forever. Answers now go to each
connection on which the batch arrived.
