# verdicts-4: flows of a maintenance raised an alarm after its end

Found by an independent model testing the detector's verdicts. A link dropped everything until 1 s before its maintenance ended. Bundle members then got an alarm, and other links `suspected_fault`.

## Cause

Flows with an unknown member stayed evidence, and so did later slices of flows that were still backing off. Sampled loss ignored maintenance.

## Fix

After the end of a maintenance, a record that may have crossed the link is excluded if it begins under 15 s after that end. Sampled lossy flows are excluded if their window began before it.

## What failed

The 15 s were first added only for stalled records. Slices that began with a wait and then ran at full speed still raised `suspected_fault` for latency, in 3 of 6 runs.

## Cost

A fault that outlasts a maintenance shows 15 s later. Behind opaque hashes, all flows that may have crossed the link are no evidence for those 15 s.

## Test

`PlannedWorkTest.flowsThatBackOffBeyondTheEndOfTheMaintenanceRaiseNothing`.
