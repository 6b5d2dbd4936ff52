# What each part of the detector gains

## Method

`waveline evaluate faults events --seeds 2 --first-seed 2`: 46 runs with 153 clear faults, 17 marginal faults and 1,322 other events. Each row
removes one part from 6d836fe plus the test for two slow services. These are calibration seeds, so the first row is optimistic: a fresh-seed
run of a slightly later commit had 56 false alarms in 10,384 events. The samples are small; a difference of 1 or 2 means little.

| Removed | Clear named | p50 s | Clear over 25 s | Marginal named | False alarms |
| --- | --- | --- | --- | --- | --- |
| Nothing | 148 | 13.9 | 10 | 13 | 0 |
| The test for a slow service | 149 | 13.9 | 6 | 14 | 198 |
| The wait for long flows | 147 | 11.3 | 10 | 13 | 44 |
| The test for a short burst | 150 | 12.6 | 7 | 13 | 24 |
| Masking by established causes | 143 | 14.0 | 16 | 13 | 11 |
| The test against sibling links | 152 | 13.8 | 6 | 13 | 7 |
| Shifting thresholds by the window's median | 148 | 13.9 | 12 | 12 | 7 |
| Concurrent load and load rise | 148 | 13.9 | 10 | 13 | 6 |
| Host offsets | 144 | 14.4 | 20 | 10 | 2 |
| Pooled tails for small groups | 150 | 13.9 | 8 | 12 | 2 |
| Refitting after the greedy selection | 148 | 14.0 | 10 | 13 | 1 |
| Tolerance for persistent error | 148 | 13.9 | 10 | 13 | 1 |

## Reading

The likelihood is the smaller part of the problem. Fault-free peaks in the first evaluation lay 16 nats under the threshold, and
nearly every false alarm since was a model error with a score far above it. The competing causes do the work, and each costs recall or time.

Pooled tails did what they were meant to (the severe band fell from about 1e-3 of healthy flows to 3e-4, its intended size) but show no gain
in recall. Refitting and the learned tolerance show almost none here; they stay because they address errors that this simulator makes rare.

## Not tried

- Separate tests for large and small flows. Loss and reduced rate hurt mostly large flows; one missed fault suggested 2.5 times the evidence.
- Missing traffic as evidence. A blackhole cut one link's arrivals from 283 to 14 a window while its outliers hardly rose.
- Joining sFlow samples by TCP sequence number. Without it, sFlow named 0 of 3 clear faults.
