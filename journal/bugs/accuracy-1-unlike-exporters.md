# accuracy-1: cables were compared on records that were measured differently

Found by an independent model testing the detector's accuracy. A host's two switches differed in their sampling interval (accuracy-1) or timestamps (accuracy-2), and slow hosts got up to 9 alarms in 16 events.
With real delay on the cable of the coarser switch, the healthy sibling got the alarm (accuracy-3).

## Cause

`CableComparison` compared the cables' shares of outliers, whichever exporter had measured them. The same slowdown gives more outliers at the finer exporter.

## Fix

`CableScan` counts by `MeteringMode`: the record's time resolution and packet sampling interval. `CableCounts.selectLikeRecords` gives all cables the same mix of modes,
and drops records that a sibling has no counterpart of. Traffic toward the host can still be compared, on the records of the senders' switches.

## What failed

Both of these were rejected on paper.

- One mode for each switch: the senders' switches can differ between the two cables too, for example in traffic within the rack.
- Keeping a comparison in which the coarser cable is the slower one: a sparser sample sees other flows, and not merely fewer outliers.

## Cost

The watchlist's section has version 8. If a host's switches differ, a fault that slows only what the host sends gets an advisory with both cables, and no alarm.
With 10 ms of delay in both directions on 48 cables, and whole seconds on half of the switches, the alarms rose from 30 to 36 and the named faults from 40 to 47. Events on healthy cables fell from 6 to 0.
In dual-homed and bundled fabrics with like exporters, six paired runs on fresh seeds, two of them under packet sampling, named 38 of 46 faults before and after.

## Test

`UnlikeExportersTest` and `CableCountsTest`.
