# W68: bulk copies in shallow queues of core links (open for lossy copies)

**Found** by the suite `operations`: 11 false alarms in 472 copies that sampling may miss.

**Cause.** `CollidingFlows` needed a known delay of 0.15 ms. A buffer of 1 MB adds 0.08 ms at 100 Gbit/s, so the copy showed only a ceiling, which nothing but a fault explained.

**Fix.** A congested link without a measurable delay teaches that queues are shallow. A mild harm in one direction of a core link then waits for 600 flows or 30 s. It gets an advisory
if it delays ACKs, or if it shows no loss and its ceiling is the share of so few flows that sampling can miss them. A varying delay beside loss no longer counts as a known queue; it had turned 5% loss into an advisory.

## Measured

Paired with fdae93c on 20 seeds from 9,450,000 of four dense scenarios of 144 to 288 hosts, before the rule on varying delays. Half have buffers of 0.2 to 8 MB.

| | Before | After |
| --- | --- | --- |
| False alarms in the runs with 640 copies | 78 | 38 |
| Of 282 faults of core links inside the promise, mostly mild and one-way: an alarm | 240 | 235 |
| Only an advisory | 14 | 19 |
| Nothing | 28 | 28 |
| Mean time to an alarm | 22.1 s | 23.9 s |

Of the five, one is that loss of 5%, one is a set of [mistraced uplinks](mistraced-uplinks.md), and three are reduced rates below saturation. Their fits are those of copies:

| Event | Fitted delay | Ceiling | Timeouts |
| --- | --- | --- | --- |
| 14% of the rate | 0.14 ms | 2.7 ms/MB | None |
| 2% of the rate | 0.18 ms | 4.9 ms/MB | None |
| A copy of 14 flows | 0.14 ms | 4.9 ms/MB | None |
| A copy of 63 flows | 0.22 ms | 2.7 ms/MB | None |

## Failed

- **Without a bound on the copy's flows, and with any delay of ACKs**, 10 of 84 alarms became advisories, among them 1.7% loss. Loss on a link without small flows shows only a low ceiling.
- **Telling a copy's loss from a fault's.** Most remaining false alarms are copies that lose 0.1 to 0.5%. On 40 such episodes and 31 of loss, the evidence against a fit without loss was 0 to 44 nats for copies,
  and 1 to 24 for faults up to 0.5%. The evidence for a delay overlapped too: even the healthy direction fits 0.03 to 0.1 ms. An advisory for both would end the alarms for one-way loss up to about 1%.

## Copies with little loss

The weekly mix still had 10 false alarms in 121 copies. We recorded nine, and only two lose 0.1% or more.

| Episodes | Cause | Change |
| --- | --- | --- |
| 3 | Even 0.007% loss slows flows between regions, and any such sign counted as a fault | `RemoteLoss` estimates the rate from their windows. Its median was mostly within a factor of 2 of the true rate |
| 3 | One or two stray flows fitted timeouts | Loss needs evidence against a queue with the usual loss (`QueueLoss`) |
| 1 | A fit to 68 flows missed the known delay | A harm waits up to 40 s while a known queue fits nearly as well. Partly filled queues dilute a known size less |
| 2 | 0.27 and 0.33% loss | None |

On replay, three of the nine remain: those two, and one of 0.08%. In return, the timeouts of over 1% loss now refute a known delay, and so does the absence of delayed ACKs if loss can account for the fitted delay.

| Paired with 41da501f, 24 seeds from 9,740,000, which led to one correction | Before | After |
| --- | --- | --- |
| False alarms in runs with 432 copies | 28 | 11 |
| Of 209 one-way faults, mostly loss of 0.1 to 3%: an alarm | 131 | 128 |
| Only an advisory | 19 | 25 |
| Nothing | 59 | 56 |
| Mean time to an alarm | 32.8 s | 36.1 s |

**Failed.** Timeouts alone do not separate copies from loss of up to 0.8%: an advisory for all of that would have replaced about 25 of 68 alarms. Requiring either the windows or the timeouts to be decisive
lost 18 of 182 alarms for loss, against 13 with their sum. Requiring a quarter of all learned queues to be shallow added nine false alarms in one run with few of them, so it applies from five links on.
The simulator's unsampled copies leave no trace on their other hops or hosts, and none of the weekly runs has port counters.

**Cost.** The lost alarms and the longer times in both tables. Speed was not measured.

**Tests.** `ShallowQueueTest` and `CoreLinkCausesTest`. `raisesNoAlarmForABulkCopyThatLosesPackets` is the expected failure `lossy-core-copy`.
