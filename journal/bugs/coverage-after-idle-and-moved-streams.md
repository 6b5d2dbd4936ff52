# The fixes of W45, W46 and W50 left lasting wrong statuses

Found by an independent model testing those fixes, with `analyze` on 40 racks.

| Trigger | Published, true | Cause | Fix |
| --- | --- | --- | --- |
| A 10 s flush paced over 4.3 s, also at random phases with 2% loss | 0.92, 1.0 | The empty window between flushes cleared a truncation before the next number could disprove it, and so did any gap | It is kept until the next message, and disproved by a gap of under half its size |
| The export is lost while a rack is idle, or stays off after a drain | 1.0, 0.75 | Idleness erased the activity and never ended | It suspends the activity, until two templates are overdue or the routes are back |
| Flows move to another line card; a process restarts beside a quiet one; a second failover | 0.80 to 0.90, 1.0 | Each source was valued alone | `MovedTraffic` drops a source whose siblings take over its volume within a cycle |
| A stream that once had three records sends templates beside a lost one | 1.0, 0.75 | Any stream of the source could prove idleness | Only an established one can |

A sibling's rise counts only at the start of a silence, since a later incast would otherwise hide the loss. Cost: a move makes up to two windows incomplete.
A template proves idleness for two intervals, unless [other switches' records](w50-idle-switches.md) end it. With one interval, `holdsForHoursOfRandomEvents` had eight incomplete windows without loss.
That test also showed that an idle exporter which restarts on a new port needs its former stream's standing.

Tests, in `CoverageStatusTest`: `learnsAPacedFlushWithEmptyWindowsBetween`, `countsAnExportThatStaysOffAfterADrain`,
`countsAnExportThatWasLostWhileIdleOnceTwoTemplatesAreOverdue`, `doesNotCountTrafficThatMovesToAnotherStream` and `takesNoProofOfIdlenessFromATransientStream`.
