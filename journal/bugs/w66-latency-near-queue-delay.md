# W66: latency near a learned queue delay gets only an advisory (open without port counters)

Found by an independent model: four links are congested with queues of 5 ms, and six host links later add 5 ms. 9 of 24 faults got an alarm, all of them with a delay in both
directions, which makes 10 ms. With port counters, 2 of 12 still got only an advisory.

## With port counters: fixed

A port showed spare capacity only if it counted no discard at all. Microbursts give most busy ports a few. Discards now count from 0.05% of the packets, the rate from which errors do.
The same four seeds with `export.port_counters` give 24 alarms of 24, after 14 to 49 s. The test is
`SwitchAttributionTest.delayOfAKnownQueueRaisesAnAlarmOnAnIdlePortWithRareDiscards`. Its cost was not measured.

## Without port counters: an attempt that failed

A queue that many flows fill leaves the other flows a small window, so large flows that stay fast oppose it. On recorded episodes with a known delay, the evidence against a queue with a window
of at most 1 MB was 7.9 to 98 nats for 16 latency faults, and at most 3.5 for the bulk copies and shuffles. So a known delay was treated like any other from 6 nats on.

| 25 Gbit/s, buffers of 16 MB, four seeds | Before | With that rule |
| --- | --- | --- |
| Alarms for 24 latency faults, on recorded episodes | 9 | 23 |
| Alarms for 160 bulk copies of 90 s in place of the faults | None of the 8, on their recordings | 8 |

The 8 had one to six flows that sampling missed, and almost no loss. They leave the others a window of 2 MB or more, which few flows are large enough to show. For two of them the best fit was a
constant delay of 5 ms without any ceiling, exactly that of the faults. Bulk copies are estimated at 14,000 a week and link faults at 200, so the rule was removed.

Every flow of a host link crosses the full direction with its data or its ACKs, so the second direction does not separate the two either.

## The records are the same

Two simulated runs differ in one event on the upward direction of one host link, for 90 s: a `latency` fault of 5.12 ms, or a `bulk_copy` of two flows without loss, which sampling misses.
They have 64 hosts at 25 Gbit/s, buffers of 16 MB, and four earlier `elephants`. Two flows leave the others a window that few of them reach.

| Seed | Flows of the host during the event | With the same start, end, packets and octets in both runs |
| --- | --- | --- |
| 1 | 2,872 | 2,867 |
| 2 | 2,495 | 2,275 |
| 3 | 6,949 | 6,588 |
| 4 | 6,012 | 5,675 |

With seed 1 and a loss rate of 1e-6 for the copy, both runs got a `host_or_link` advisory in the same window, from the same counts. A rule that raises an alarm for that fault
would rest on 5 records, or raise one for the copy too. This holds for the simulator's constant queue.

## What is left to try

- The queue of a few real TCP flows rises and falls, and a fault's delay does not. The simulator's queue is constant, so this needs the [lab](../../docs/internals/lab.md).
- A learned size is often one grid step too large (6.35 ms for 5.1). One fault of 10 ms was within the factor 1.65 for that reason. A median of a link's fits would be more exact than the latest.

The expected failure is `evaluation/scenarios/regressions/known-queue-delay.yaml`.
