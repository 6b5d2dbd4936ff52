# After the upgrade from 236a423, repeated route lines replaced newer ones

Found by an independent model testing upgrades.

## Symptom

A feed that restarted from the beginning brought old routes back, and a healthy link got the alarm.

## Cause

Routing snapshots of that release have no stated times, so any line counted as the newest. Later snapshots kept the gap.

## Fix

Before the first batch of the present format, each prefix without a time gets that of its latest retained change, or the start of the retained history. Doing so when a snapshot is decoded would change the effect of logged batches, and miss snapshots that d35e9d7 rewrote.

## Cost

None.

## Test

`RouteRetentionTest.repeatsChangeNothingAfterASnapshotWithoutUpdateTimes`.
