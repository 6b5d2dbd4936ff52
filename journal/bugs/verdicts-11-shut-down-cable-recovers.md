# verdicts-11: the advisory of a cable that was shut down ended as recovered

Found by an independent model testing the detector's verdicts. A host's bundled cable had `suspected_fault` for 1% loss, and was shut down. The advisory ended as `recovered`, although no flow had crossed the cable.

## Cause

Flows with an unknown cable count on an idle one too, so its siblings' healthy flows passed for its own.

## Fix

Alarms and advisories share `Lifecycle.hasLeftBundle`. While a cable of an advisory has left its bundle, no window counts as recovery, and after a minute without slow flows the advisory ends as `drained`.

## Cost

A `link_set` with an idle cable also ends as `drained` if another of its links was repaired. The records do not tell these apart.

## Test

`MaintainedCablesTest.advisoryEndsAsDrainedOnceTheFaultyMemberIsShutDown`.
