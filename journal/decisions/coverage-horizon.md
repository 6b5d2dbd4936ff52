# Coverage is measured up to a horizon

This replaces the forecasts of [coverage.md](coverage.md).

## Problem

Coverage used only a window's own messages and the checkpoint. What a stream lost after its last message was forecast by
about 20 classes, most of them added for one case. Sixteen known issues remained, nearly all about timers of several seconds,
and a profile at a million hosts had coverage at 43% of the localizer's samples. Yet the stream's next sequence number
states that loss, a few seconds later.

## Method

`CoverageSweepTest` draws 700 scenarios of 16 switches from seven families, encodes real datagrams, and runs the whole
step: `mvn -pl detector -am package -Dtest=CoverageSweepTest -Dsurefire.failIfNoSpecifiedTests=false
-Dwaveline.sweepSeed=1300000`. A window is *wrongly complete* below a true coverage of 0.93, and *wrongly incomplete*
above 0.97. The seeds from 700,000 and 900,000 were used for calibration, and those from 1,100,000 to compare the
variants. Those from 1,300,000 ran once, with the final code.

| Seeds from 1,300,000 | Wrongly complete, of 2,780 | Wrongly incomplete, of 5,606 | Incomplete without loss, of 3,416 | Light loss: wrongly incomplete, of 1,348 |
| --- | --- | --- | --- | --- |
| e9d04f72 | 42 | 45 | 36 | 7 |
| Now | 3 | 62 | 30 | 17 |

Two of the three are cuts in the last second of 1 s timers whose traffic varies by 30%. The third is the recording's last
window, which has no horizon, with a flush that may be late. In each, a situation without loss delivers the same inputs.
With a horizon the first two would differ, so they are the price of not waiting.

In one of the 100 scenarios with light loss, half of the windows are wrongly incomplete: NetFlow v9 with about one record
in a datagram, and 2% loss. e9d04f72 has none.

## Which horizon

| Seeds from 1,100,000 | Commit | Wrongly complete, of 2,813 | Wrongly incomplete, of 5,537 | Without loss, of 3,390 | Added delay for timers of 1, 5 and 10 s |
| --- | --- | --- | --- | --- | --- |
| e9d04f72 | | 32 | 95 | 82 | None |
| No horizon | f19191c5 | 23 | 83 | 68 | None |
| **The horizon follows the timers** | b100347b | 4 | 54 | 37 | 0, 5, 10 s |
| At least one window | 22eb69a1 with 2c5af6c0 | 7 | 43 | 26 | 5, 5, 10 s |
| Always three windows | c22db691 with 2c5af6c0 | 1 | 43 | 26 | 15 s |
| As chosen, but each gap counts whole in every window that it touches | 1e9b17b3 | 4 | 240 | 199 | 0, 5, 10 s |

The last row is the pure bound. It needs no rate and no timer for closed gaps, but it finds no further wrong window and
makes five times as many incomplete without loss. A fixed horizon saves three windows in 2,813 for 15 s on every alarm.

The cluster's `HorizonTest` measures the added delay in simulated time: 0 s for a timer of 1 s, 5 s for timers of 2, 3 and
5 s, and 10 s for 7 and 10 s. Seven simulated datasets of IPFIX, NetFlow v9 and sFlow had no horizon in any window.

The fixed variants were also a test. Without 2c5af6c0 they had 29 and 39 wrongly complete windows, because continuous
streams had never met a closing header in the chosen variant's scenarios. They do in a fabric with mixed timers.

### Why whole windows

A horizon of 1 s for fast timers would settle the last second. I expected it to fit into the relay's allowed lateness, but
the watermark of `Admission` has no slack, and senders round their watermark down to a window. A finer one needs a new
heartbeat field, gives other digests with older relays, adds a second to every window, and stalls each program that
advances its watermark exactly to a window's end. It was not built.

### Who collects the headers

Senders could put copies of the headers into the earlier window's batches, which the cluster would store like any message.
That makes the verdict depend on the sender's release, and the sender still has to buffer the horizon. So the owners
collect them from the batches that they hold, and the manifest stores them. The digest covers only their effects, so
windows without loss rarely depend on them.

Someone must hold the later windows while the earlier one is uncommitted. If nobody can, waiting is a deadlock. The wait
therefore has a timeout, after which two minutes of windows take what is delivered. Those can differ from `analyze`, but
not from `verify`.

The horizon of a window is known only after the step before it, and up to six windows are frozen ahead. Waiting only in
the step would leave frozen windows that the leader and the watchdog take for a backlog. So the freeze waits for the latest
known horizon, and the step only for a rise.

The first version gave a horizon to every timer, and 78 of the pipeline's 602 tests failed: their racks send one message
in each window, and stop at its end. A punctual flush of one message has arrived or is overdue, so it needs none.

### What failures did to the horizon

Tests in `HorizonTest` found these with 10 s timers and loss. Its first workload hid the third, because every forecast
equalled the true loss.

| Case | Effect | Now |
| --- | --- | --- |
| The only sender pauses for over 16 s | Another digest than `analyze`, and no horizon for two minutes | The timeout pauses for silent senders |
| Four attempts at one window | Another digest | The timeout passes to the next attempt, and the rule is gone |
| An expired sender returns within the horizon | Its records were acknowledged, but had not closed the earlier window | The request seals the horizon's windows |
| A horizon ends early | A window that lacked a fifth of its records was complete | A flush that stops at a full message counts as cut |

From reading the code, a sender at half speed never expired, since it only ever delayed a horizon. It now has the usual timeouts.

Counting every flush that ends with a full message made the last window incomplete for sparse sources, whose messages all
have one size. So the previous flush must have ended otherwise, or with a gap.

With a horizon of 10 s forced into the cluster simulation, 60 seeds kept all invariants in 3,720 windows. The horizon ended
early in 71 windows of six runs, all with buffers of 96 KiB. Before the senders' timeouts applied within a horizon, it also
did with large buffers in 7 of 16 runs with stalled, slow or dead senders.

Two cases remain: a horizon that does not fit into the buffers or the run after a skip, and headers whose messages are
never counted. For the first, senders would have to deliver headers ahead of their records, with a watermark of their own.
For the second, the headers would have to be acknowledged as inputs. It has a converse, which one of 24 seeds
with upgrades, kills and dying senders found: a new attempt reopens the sealed windows, and counts a sender that has returned.

## The size of a lost NetFlow v9 datagram

| Seeds from 700,000 | Wrongly complete where full datagrams are lost, of 356 | Wrongly incomplete in all families |
| --- | --- | --- |
| e9d04f72 | 23 | 81 |
| The mean weighted by size | 40 | 43 |
| At least 75% of the largest | 6 | 52 |
| The largest | 0 | 55 |

The largest failed the test in which 2.5% random loss must leave windows complete, and 85% passes both. A share above 5/7
keeps a true loss of 7% above 5%. For sFlow, the largest made windows incomplete at 1% loss, so its sample numbers and its
mean stay.

## What else failed

- A test of the last second against the streams whose last second is known to be whole selects on the outcome. It now
  compares with the median stream.
- Scaling a silent stream by the mean base rate of its group fed back through its own share, and ran away when its peers
  were idle. It follows the growth of the delivering peers' bases.
- Leaving a gap out of the rate after a flush that ended with a full message taught a new stream half of its rate, and
  then hid a lasting loss in 20 windows of fresh seeds.

## Cost

CPU time of one thread for 50,000 exporters with skewed rates, as the median of a run's windows, in three alternating runs
on a shared machine:

| | e9d04f72 | Now |
| --- | --- | --- |
| A window with records | 199, 257, 268 ms | 112, 117, 141 ms |
| A skipped window | 693, 705, 794 ms | 89, 95, 126 ms |
| Decoding and encoding the state, with records | 60, 73, 75 ms | 68, 72, 74 ms |
| The state | 7.5 MB | 6.5 MB |
| Lines of the module | 6,459 | 5,608 |

The idle check looked up each witness's state by address. It now tests one bit of the remote sample.

On `evaluate coverage --seeds 4 --first-seed 7700000`, 69 of 768 windows are incomplete instead of 70. The error exceeds
2 points in 7 instead of 3. The worst is 6.9 points too low, at the end of an outage whose gap is divided evenly although
its rate was not even.
