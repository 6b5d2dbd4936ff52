# Maintenance as an input of the step

**Problem.** With one region of three down, coverage is 65%, so P3 forbids every alarm until it returns. Planned work on a link
raised alarms, and the only way to take an exporter out of coverage was to load another inventory, which also discards evidence.

## Where it applies

| Option | Result |
| --- | --- |
| Filter the feeds after the step | Rejected on paper. Coverage stays low, the fault is learned, and `analyze` cannot reproduce the feeds |
| Treat the links as masked causes | Rejected on paper. Masks enter the estimate of the healthy share, which a third of the links would drive to its floor, and they make every nearby record traced |
| Exclude the flows that cross the links, in the workers | Chosen. They count as load and as arrivals on their host links |

Behind an opaque hash most flows only *may* cross a link. Excluding those would blind a whole pod for one spine link. They stay
evidence, the link stays a candidate that explains them, and a location that contains it is not published. Excluded flows must not count
as records on core links: as records that did not stall, they would refute a blackhole on that link and leave its siblings to be blamed.

## The end

Flows that ran during the work are exported up to an active timeout later. A settling time would be one more constant, and would show a
link as in maintenance after its end. Instead the window's input has the end of each recent maintenance, and a record is excluded if its
span, with the backoff that tracing already uses, begins before that. A fault that outlasted a maintenance of a region had its alarm 28 s
after the end, the same as a new fault on a host link (28 s) in that run.

An open alarm stays open. Superseding it would need a reason that INTERFACES.md lacks, and would resolve a ticket while the link is still bad.

## In the control log

A window's input has only targets and past ends, so an early end cannot change a published window. A change fences the attempt only if it reaches
a window at or before the routing watermark, because no node has a later context. Automation can thus avoid new attempts with a start 10 s ahead.
Both planted bugs, no fence and a retroactive start, fail 9 of 9 seeds.

## Measured

Offline, 12 seeds of three regions, before the alarm policy had waits. Region 2 is dead for 240 s: its exporters are silent, its routes unknown and
all links to it blackholed. Maintenance begins 60 s into the outage. The faults are in the other regions and hurt at least 150 flows.

| | Incomplete windows | Alarms for 69 faults | Named | False alarms or advisories |
| --- | --- | --- | --- | --- |
| Without maintenance | 588 | 27, all after the return | 69 | 0 |
| With it | 144 | 68 | 69 | 0 |

**Wrong at first.** Links whose flows all cross a maintenance were listed as `stopped_records`, with the advice to check the export. A run with a
trace stride above 1 showed five of them.
