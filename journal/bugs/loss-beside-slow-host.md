# Loss beside a slow host or a slow service was missed

**Found** by an independent model testing the fixes of W64. Four hosts became six times slower, and their links later dropped 5%.
With the loss 300 s later, 1 of 8 links had an alarm within 120 s (d35e9d7: 4). With 620 s, 5 of 8 did (d35e9d7: 8).

## Causes

1. No fault has both a factor and timeouts, so the slow host kept winning. The [one factor](advisory-hides-later-loss.md) that corrected for it came after 500 s of one episode, fitted no slow service, and was never updated.
2. A host with an advisory learned nothing, and stayed a suspect for good.
3. A host without one was blind for minutes once it began to learn: its offset crept down while its baseline learned that most flows are outliers.
4. Slow flows refute no delay of a millisecond, and a shaper with that queue excuses the timeouts of 5% loss.

## Fix

1. `HostSlowdown` keeps a factor for each service and direction whenever those explain the flows, and the link is tried again with them.
2. After 500 s the slowdown is accepted. The advisory stays open until the reference is restored and the flows fit that.
3. The offsets take an accepted slowdown in one step.
4. On corrected flows, a shaper gets only the delay that the fault's own fit shows beyond the model's error.

A delay of a host link that wins while an earlier objection lasts now gets the advisory. One of 20 ms beside another event had been disputed for two minutes, and was never named.

## What failed

| Attempt | Result |
| --- | --- |
| Factors only from certain suspects, after 20 s | A quiet host was learned as drift before that, and its loss got only an advisory |
| New factors in every window without excess outliers | They followed the loss up to 169, since the scaled healthy tail covered the timeouts |
| New factors only if they fit better than a fault | They stayed at 6 after the host had slowed 15 times. A fault's many parameters fit a factor a tenth better |
| A new freeze of 500 s after the offsets' step | A slow service with a third of the flows stayed a suspect twice as long |
| Factors for a changed idle timeout | What they left fitted a ceiling: 8 more advisories in 541 events |

## Results

These are of fdae93c with only this fix and those of [W52](w52-reference-baselines.md), [W63](w63-alarm-review.md), [A7](all-services-slow.md) and [rare flaps](rare-flaps.md).

| Alarms within 120 s, on one fresh seed each | d35e9d7 | fdae93c | Fixed |
| --- | --- | --- | --- |
| Loss 300 s after the hosts slowed | 4 of 4 | 2 | 4 |
| Loss 620 s after | 1 of 4 | 3 | 4 |
| Loss 620 s after their main service slowed tenfold | 3 of 4 | 3 | 4 |

| fdae93c, then fixed | Alarm | Only an advisory | Missed | False alarms | Advisories on other events |
| --- | --- | --- | --- | --- | --- |
| 18 runs from seed 9,500,000, used while fixing, with this fix alone: 99 faults, 541 events | 58, 61 | 17, 15 | 24, 23 | 5, 5 | 68, 77, before the last row above |
| 6 runs of host events from 9,510,000, without the fix of W52: 270 events | | | | 0, 0 | 33, 36 |
| 11 fresh runs from 9,700,000: 90 faults, 305 events | 44, 45 | 13, 13 | 33, 32 | 1, 1 | 19, 19 |

The fresh runs are the first 11 of `faults-on-operations`, `faults-among-operations`, `faults-on-pools` and host events in turn. Faults outside the promise are included. So few events cannot show a small change in false alarms.

## Cost and limits

The checkpoint has the section `slow_hosts`. A slow host can take two attributions in a window, and runs of host events took about 12% longer. The advisory of a learned host ended 50 to 55 s
after the host recovered, but after 285 s for a quiet host with a factor of 2.5.

An independent model showed that the advisory stayed open for over 800 s if the host recovered soon after it was learned, because the step of the offsets had left no outliers
whose end could show. Fewer outliers than a healthy host's now restore the reference (`endsTheAdvisoryOfAHostThatRecoversSoonAfterItWasLearned`).

Of four hosts that were 15 times slower, the quietest had only an advisory for its loss. The advisory of a host that slows in the analyzer's first two minutes can end and return while the host is slow.

**Test.** `SlowHostTest`.
