# relay-2: a second copy of each sFlow datagram erased its drops from coverage

Found by an independent model testing the relay.

**Symptom.** Agents dropped 2 of 7 samples. With one copy of each datagram coverage was 0.714, and with two it was 1.0.

**Cause.** The decoder gave the second copy 0 new drops without marking the count as partial, and the least complete count wins.

**Fix.** A sample that repeats or precedes its source's latest one marks its message as partial, and changes no baseline.

**Test.** `TrueCoverageTest`, with `TWO_COPIES`.

**Cost.** None measured.
