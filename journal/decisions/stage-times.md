# Stage times in the product

## Problem

The tables of where the time goes came from a debug log on every analyzer, matched by wall clocks in a script. The script dropped each window that
a failure had touched, and could not say which sender or route feed a window had waited for. An operator had only the total delay.

## Where to keep them

| Option | Outcome |
| --- | --- |
| In the localizer's memory, fetched on request | Lost with the localizer, which is when they are needed |
| In the verdict or the window's line | The verdict is stored before the storage and commit stages end. Lines are kept for 90 days, and compared between runs |
| In the commit's log entry | Lacks the commit's own time |
| One more log entry after the commit | Chosen. It is off the critical path. A localizer that fails between the two entries loses one window's times |

The state keeps the latest 720 windows, and the 60 slowest of the day before them, so that a slow night can be explained in the morning.

## Times without common clocks

- **Owners.** Each reports the time from a query's arrival to its own answer. The rest of the round is the `_merge` stage, which therefore includes the query's
  way down. The earlier tables counted that in the owners' time, so `counts` is now shorter by one network delay, and `counts_merge` longer.
- **The start.** A delay begins when the first sender has its input for the window. A successor did not see that moment, and back-pressure hides it. A live
  sender reports how far its input has advanced, at the speed of real time, so the excess over the window's end is the time since then.
  In `StageTimesTest`, the delay of a window with a suspended localizer is within 0.2 s of the true one.

## Headroom

The delay is no measure of capacity. The preparation of a step normally precedes the watermark, and storage overlaps the next step. What cannot overlap is
one step with the next, and an owner's work on one window's records with that on the next. The headroom is what the longer of these leaves of 5 s.
