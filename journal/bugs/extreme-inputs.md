# Inputs that make every node throw (cluster 2)

Found by a seeded fuzz test, written after a model had inferred the risk from the journal.

## Symptom

A fault on a link slower than about 0.01 Gbit/s made the step throw on every node. A speed near 0 gave "NaN% full" in a finding.

## Cause

No value of the grid of ceilings was as slow as the link, and the search assumed one. A capacity overflowed a float.

## Fix

An empty range of any parameter becomes the nearest value of its grid, and the analysis clamps speeds. Refusing such speeds would not protect a stored topology.

Afterwards 500 seeds of extreme speeds, counters and durations passed through the step and the state machine. 200 seeds of extreme routes, times,
settings and topologies, with restarts, compaction and restores, found no exception in the routing view.

## Cost

None. An exception in the routing view or the state machine would still halt the process, since a replica that skips an entry gives wrong answers.

## Test

`FigureFuzzTest` and `RouteFuzzTest`; `-Dfuzz.seeds=N` runs more seeds.
