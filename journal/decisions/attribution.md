# Attribution by mechanism

2027-01-08, issue 10. The design is in [attribution.md](../../docs/internals/attribution.md). This entry replaces the rules of
[congestion-or-fault.md](congestion-or-fault.md) and [slow-service-or-fault.md](slow-service-or-fault.md).

## The problem

236a423 raised an alarm when a link had too many outliers and none of 15 vetoes applied. Every cause without a veto was therefore a
fault. On the `week` case it raised 3,104 false alarms in 17,891 events, about 52,000 a week.

## Options

| Option | Decision |
| --- | --- |
| A veto for each new kind of event | Rejected: a kind that nobody listed still raises an alarm |
| A learned gate | Rejected earlier: it learns the simulator |
| Compare generative models of the flows' durations, and let an unknown cause compete | Chosen. A misfit of the models then gives no alarm |

## Each kind of evidence, and its gain

These are paired runs on calibration seeds, each at the time of the change. They do not add up, and the last three rows have no
ablation of their own beyond the test that fails without them (`CausesTest`).

| Evidence | Gain |
| --- | --- |
| Faults and queues share one family of harms, and differ in their priors | False alarms on `all-kinds` fell from 68 to 18 in 532 events |
| The delay of full queues is learned, and a host's longest interruption is left out | From 18 to 4 |
| Records with and without a SYN are in different peer groups | The lab run `hop-mixed-1` went from 4 to 9 of 10 faults named |
| Flows that stay fast (services, roles, directions) | Not measured alone |
| Timing of the load within a window | Not measured alone |
| Unanswered connections | Not measured alone |

Packet deficits and port counters have their own entry.

## Failures

- **Separate families for faults and queues.** Whichever family happened to fit the details of the protocol won by hundreds of nats, on
  faults and on congestion alike.
- **A symmetric cap on each time slot's evidence**, against pauses of a host. It removed the evidence of rare timeouts along with that of
  the pauses. Leaving out the three best seconds and the two best peers works.
- **An exception for TCP's unscaled window.** A delay with a window of 64 KB in both directions counted as latency. A shaper and a shuffle
  that fills both directions give the same records and are far more frequent, so this is an advisory again.
- **Any timeout as loss.** The fit used short timeouts to model the spread of a queue's delay. A timeout now has to exceed 12 round trips.
- **Waiting.** A delay without any large flow is either latency or an unsampled bulk copy. Evidence that grows with time names the
  first, and costs false alarms on the second until the queue's delay is known. No setting removes both errors.
- **A common factor as a harm of the link under packet sampling.** Loss on host links went from 14 to 17 of 77 clear faults named, and
  a starved host raised an alarm. It was removed. With packet sampling, 36 of 81 clear faults on host links are named. 236a423 named about 95% of
  the clear faults on all tiers, so this is a regression, and one reason why `vendor-hashes` gives only 9 of 12.
- **A wide rule against a shared bottleneck.** `uniform-bulk` has loss on a host link with only 20 MB flows, which shows as a ceiling.
  `SharedBottleneck` was written for that failure, and its constants were chosen with it in view. Its first form raised the false alarms
  of 1,311 paired runs from 871 to 1,088, mostly on shuffles, shapers and incasts. It now needs an unchanged load and a ceiling above
  200 Mbit/s, and so applies to few faults. It was narrowed after the reporting seeds showed this. 63 of the 72 runs that it had changed were
  repeated, and gave the alarms of c47fa34 again.

## What the issue asked for and did not get

- The interface was not extracted with equal digests first. The vetoes read counts and the causes read sampled flows, so all families
  were replaced in one change, behind a new analysis version.
- The constants were not halved. `inference` had 299 named constants. Its successors have about as many: `inference` 132, `attribution` 86,
  `localization` 55 and `lifecycle` 20.
- The causes have no state of their own. They share the link's sample.
- The priors on mechanisms were set while looking at the simulator's and the lab's errors. They are estimates, and no real fabric has
  confirmed them.

## Left open

This is the state at 436cde3; [queue-or-fault.md](queue-or-fault.md) continues it. That commit raised 236 false alarms in 94,065 events, or 722 a week,
and named 98.5% of clear faults, 93.3% of marginal ones and 93.6% of all inside the promise. A third of a week was simulated instead of three, since the rate was already plain.

- The first result on the twelve unseen kinds, at c47fa34, was 298 false alarms in 1,528 events. `idle_timeout_change` has 217 of them.
  None has been examined, and the kinds are not in the weekly mix.
- Bulk copies, shapers and shuffles are most of the other false alarms. On calibration seeds they were mostly taken for latency: the
  queue's delay was not yet known, or large flows showed no ceiling. Port counters remove few of them, although they show the load.
- Clear faults are named at p50 14.4 s; 236a423 had 10.7 s. A delay that no queue can add no longer raises an alarm at once.
- A fault behind a wrong hash seed often gets only a `switch` advisory (`fault-behind-wrong-seed`, 4 of 9 named on other seeds).
- `real-tcp` misses two reduced rates. For `a11-s3`, two quiet windows restart the wait for unexported load.
- A candidate keeps its score through 45 quiet seconds, and its old sample can then raise an alarm (`events-with-partial-data:100281`).
- `mice` and `same-onset` still miss faults.
- Attribution takes about half of the localizer's time in a surge with an incast. The number of suspects for each window is not bounded.
- The full fabric has not been evaluated with this detector.
