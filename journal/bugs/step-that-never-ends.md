# A step that never ends, and figures that are not finite

Found by an independent model reading the journal, and by one testing under stress.

## Symptom

No input is known that makes a step hang, but it would have stopped publication for good. With `speed_gbps` 1e-320, steps threw and windows were published as failed.

## Cause

Only exceptions and ended processes counted as failures. `BigDecimal` refuses infinity and NaN.

## Fix

A process halts when one work item has run for 5 minutes, and its successor reports the step as failed. Reporting without halting was rejected: Java cannot stop a
thread, so each attempt would lose more of the compute pool. The halt writes its own marker, because that of a running step is also left by a kill. Figures that are not finite are printed as such.

## Cost

The remedy needs a supervisor that restarts the analyzer, as for a lack of memory.

## Test

`StepDeadlineTest` shows the halt, and `StepFailureTest` what follows an ended process. `FiguresTest`.
