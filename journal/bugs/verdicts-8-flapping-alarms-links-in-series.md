# verdicts-8: under packet sampling, a flapping link got links in series alarmed

Found by an independent model testing the detector's verdicts. Four spine links flapped, and healthy links of the same spines got 2 to 4 alarms in seven minutes.

## Cause

Another link explained a link's outages only if half of the union of their seconds was common. A link in series keeps half of its flows, so only some of the outages show on it.

## Fix

`FlowDeficit.isWithinOutagesOf` tests containment: a link with deeper outages explains those whose common share is nearer to all than to chance.

## Cost

A link with shallow outages of its own is not named while they lie within the deeper outages of another link.

## Test

`SampledFlappingTest`.
