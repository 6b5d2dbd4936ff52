# A second fault behind opaque hashes stayed a suspect (hidden-opaque-fault)

**Found** in the paired runs for [opaque healthy rates](opaque-healthy-rates.md): seed 9440022256 of `regressions/spread-fault.yaml`.

**Cause.** The loss was concluded to be a link fault, on a set that contains the leading link of the other fault's advisory. Its proposals were therefore given to that advisory,
which kept its own subject, and that lacks the lossy link.

**Fix.** An open set that one of its own links still supports takes no proposal from a link outside it. The fault is named after 47 s, by a set of 33 links.

**Cost.** None seen: 24 other seeds with 27 faults had the same results.

**Test.** That seed, in `regressions/runs.txt`.
