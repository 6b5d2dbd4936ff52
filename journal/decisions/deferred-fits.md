# Deferred fits

All figures are of calibration seeds. Times are of single runs on a loaded machine.

Attribution took 74% of `week`, mostly to fit causes again that had long won. A link on which the fault keeps losing is now fitted at intervals of up to five windows, and at once if its counts rise.

| Version | Result |
| --- | --- |
| Defer after any lost fit | `week:500001428` fell from 446 to 233 s and from 54 to 48 advisories, and `week:11200005428` from 549 to 301 s and from 154 to 146. Both versions named 259 of 267 clear faults, with one different miss |
| Not after a narrow loss | That miss, L766 of `few-flows:500000680`, lost by 3 nats in some fits and won in others. A fit is now deferred only at odds of 400 against the fault, or against a host link's queue, which records never settle |
| Not in an episode's first 30 s | The advisory for a uniform slowdown is due after 20 s, and came a window or two late. `OtherEventsTest` showed it |

The last two rows were not timed alone. The ten runs of `week` from seed 620000 took 0.20 s for each of their 18,108 events, with the first of the two rules only.
