# W45: loss at a window's end was not counted

Found by an independent model that checked recorded client histories, and earlier by simulation seeds 6291 and 6552.

## Symptom and cause

No later sequence number shows such a loss within the window. It had three forms:

| Trigger | True | Published | Cause | Now published |
| --- | --- | --- | --- | --- |
| An owner sheds the end of every window | 0.918 | 0.96 to 1.0 | The gap crossed the boundary, and half of it was charged to the next window | 0.918 |
| All relays restart 4.1 s into a window | 0.840 | 1.0 | Only whole silent seconds counted | 0.840 |
| A relay dies as a tenfold surge begins | 0.911 | 0.998 | Silent seconds were valued at the window's mean, and one second of a young model was no evidence | 0.916 |

## Fix

- An owner keeps each stream's latest shed message and counts it (`ShedMessages`), so that the loss is a gap inside the window.
- `LastSecondLoss` tests the last second's volume against the earlier seconds and the peers' last one.
- Silent seconds are valued by the peers' volume in the same second. An exporter without any idle sample gets no allowance for unseen idle phases.
- Of a long gap across a boundary, the next window is charged what the window before is not estimated to lack.

## Alternatives

Committing the shed count with the window would make the verdict depend on more than the acknowledged records, against P2. Refusing the partial window
of an expired sender loses records that arrived, and does not help after SIGTERM, where the cluster gives up on nobody.

A first version of `LastSecondLoss` took the end of a surge on a window's fourth second for loss (0.82 for 1.0, three of six random runs). Each source now
remembers its volume outside surges. A variance from a source's own four seconds alone gave 0.9989 without loss, so it is pooled with the peers'.

## Cost and limits

An overloaded owner holds up to an eighth more than its buffer. A fall of the traffic by over a quarter within a window's last second was taken for loss too: on four fresh seeds of `evaluate events`,
three windows without loss were incomplete, the worst at 0.892. An exporter sends a partly filled datagram only when it has no more records, so a last message that is smaller than all
inner ones now proves its second whole, and those three are within 2 points. An exporter that fills every datagram still gives no such proof.

`LastSecondLoss` needs messages in all five seconds. `TruncatedFlushes` compares a flush in the last second with earlier ones, if it ends with a full message.

On 2,456 windows of `evaluate coverage events week --first-seed 9500000 --seeds 2` at 2dd6fd6, none below 93% was complete. The worst errors were +3.9 points, in a run's first
window, and -3.2.

## Tests

`SheddingTest`, and in `CoverageStatusTest`: `countsALossThatBeginsInTheLastSecond`, `countsALossThatBeginsWithASurge`, `countsALossThatBeginsWithinAFlushInTheLastSecond`,
`doesNotCountASmallerFlushInTheLastSecond`, `doesNotCountAFallOfTheTrafficInTheLastSecond` and
`chargesAGapAcrossTheBoundaryToTheWindowThatLacksTheRecords`.
