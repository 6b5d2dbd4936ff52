# detector C4: a counter for each template hid a part of the loss

**Found by** a test of the [first fix](c04-sets-and-template-counters.md). With two counters and 10% loss, coverage was up to 2.6 points too high.

**Causes.** Messages were joined in sequence order, so where counters overlap, one counter's message filled the other's gap. With three or more, their equal numbers were taken for a constant number.
Only one counter of a stream had an estimate of the loss after its last message.

**Fix.** A range of numbers with a repetition and a step back in time is sorted by time, and is no evidence of a constant number. Each further counter that sent in the window adds p / (1 - p) messages at a loss rate of p.

**Result.** Reported minus true coverage in points, as mean and worst of 100 windows, with 50 exporters, counters that start at 0, and 10% loss:

| Counters | Datagrams a second | Before | After |
| --- | --- | --- | --- |
| 2 | 4 | 1.4, 2.6 | 0.3, 1.4 |
| 4 | 4 | 2.9, 4.4 | 0.3, 2.3 |
| 4 | 20 | 0.8, 3.5 | 0.1, 0.5 |
| 2 | 1 | 2.9, 6.5 | 1.3, 5.0 |
| 4 | 1 | 5.9, 10.7 | 2.3, 6.9 |

The figures for one counter are unchanged.

**Failed.** Sorting by time alone lowered coverage by up to 16 points without any loss, while the rule was still learned as constant.

**Still open.** With one or two datagrams of a counter in a window, much of the loss leaves no gap until later, and the last two rows remain.
The expected failure is `SequenceVariantsTest.followsSeveralCountersOfAboutOneMessageInAWindow`.

**Cost.** No format changes. Gaps in the first window of a stream with overlapping counters are not counted. Speed: not measured.

**Tests.** `Netflow9CoverageTest`, `SequenceVariantsTest.followsOneCounterForEachTemplate`.
