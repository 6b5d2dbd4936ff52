# The black-box checker

## Problem

The cluster's own tests use its own sender, encoder and idea of the protocol, so a mistake shared by both
ends would pass them. The checker was written from the documents alone, without reading the cluster, client,
server, flow or analysis code. [docs/internals/checker.md](../../docs/internals/checker.md) lists its rules.

## Decisions

**How to know what was sent.** Storing every message costs gigabytes in half an hour. Instead the traffic is a
pure function of the seed, the window and the message's index, and the ledger is four bits per message. The
same function resends old messages, replaces a spool during outages, and writes the acked messages as a
capture afterwards.

**How to recompute a digest.** `verify` reads the cluster's own segments, so it cannot notice a message that
was changed or lost before it was stored. The checker therefore builds a real IPFIX datagram for each message,
normalizes it as `message-format.md` says, and gives `analyze` the datagrams. The digests were equal on the
first run, which also tested that document and `protocol.md`: neither needed a correction.

**When a majority is reachable.** Considered: reading the fault injector's schedule, which ties the checker to
one injector; and trusting readiness, which excuses a cluster that never elects a leader. Chosen: P4's clock
counts seconds with a ready majority, and a second rule fails 120 s without a window while a majority of the
processes answers at all. The price is that a partition without a majority side must be shorter than that.

**Late messages.** The protocol allows `late` for a sender that was not heard. The checker's senders always
run, so by default any such answer is a violation. No local run has had one.

`RulesTest` changes one fact of a correct history at a time, 23 in all, and expects the matching violation.

## Local runs

`bin/check-cluster local` on a shared, overloaded 32-core machine. Faults come back to back, so there was no
ready majority for 13% to 37% of each of the first five runs.

| Code | Seed | Nodes | Records/s | Seconds | Faults | Windows equal to `analyze` | Link faults named (slowest) | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before d66849c | 1 | 5 | 10,000 | 420 | 19 | 84 of 84 | 7 of 7 (14 s) | 3 false alarms |
| before d66849c | 2 | 3 | 10,000 | 420 | 30 | 84 of 84 | 7 of 7 (12 s) | 1 false alarm |
| about 23abb11 | 3 | 5 | 10,000 | 600 | 17 | 120 of 120 | 10 of 10 (39 s) | 3 false alarms |
| about 23abb11 | 4 | 3 | 5,000 | 600 | 37 | 120 of 120 | 10 of 10 (37 s) | 1 false alarm |
| 23abb11 | 5 | 5 | 10,000 | 480 | 18 | 96 of 96 | 8 of 8 (16 s) | 2 false alarms |
| b75cb68 | 6 | 7 | 200,000 | 300 | 15 | 60 of 60 | 5 of 5 (26 s) | none |

Times are by the wall clock and include outages of the majority. A link that fails a second time counts as
named if its first alarm is still open.

## What it found

**False alarms, not cluster faults.** Every violation was an alarm on a healthy link, which `analyze`
raised too. The checker's traffic is simpler than the simulator's, but its fabric is small and dense, and some
link is always faulty: a link carries tens of thousands of flows in a minute, and about 1% of everyone's flows
cross the faulty link. The false alarms had evidence such as 376 outliers against 215 expected in 26,140 flows,
on busy hosts and on the other uplinks of a rack with a faulty one.

The first suspect was the checker's own generator. Counting the raw flows cleared it: the accused hosts were
no slower than the others (z at most 1.4), but during a fault the share of all flows in the 0.8% tail
rose to 1.6%, about the excess in the false evidence. Alarms on uplinks also stayed open for minutes after
their fault had ended.

Requiring a large effect on host links (b6affa4) removed all 6 false alarms from 12 minutes of seed 1 at
50,000 records/s, analyzed offline. Longer traffic showed that this was not enough: 31 minutes of the same seed
still gave 6, and 15 minutes of seed 8 at 5,000 records/s gave 2, all on the other uplinks of a rack with a
faulty one. Seed 7, 31 minutes at 10,000 records/s, gave none.

**`expired` inside the retention period.** In the run with seed 4, which damaged a disk of three nodes every
20 s or so, 340 repeated records were answered `expired` within a minute of their commit. Readiness returns
before segment repair ends, so the likely cause is that successive faults destroyed every copy of an index.
The guarantees allow that, and no answer was wrong.

**A mistake in the checker.** It first credited an open alarm to the link's next fault even before that fault
began, and even if the alarm was superseded during it. Such an alarm now has to outlast the fault.

## Nine machines

| Commit | Length | Result |
| --- | --- | --- |
| `d104104` | 15 min, abandoned | 8 false alarms; no other violation |
| `e5a6508` | 13 min, with a full disk | Passed; 156 windows equal `analyze`; the slowest fault took 69 s |
| `8f81383` | 30 min | Passed; 363 windows equal `analyze` |

The last run had the seed and rate that gave 6 false alarms offline at `71282f6`. The detector changed in between, but
whether that or the live run's timing removed them was not established. Its longest lag seen was 50 s, when a one-way
partition followed a three-way split.
