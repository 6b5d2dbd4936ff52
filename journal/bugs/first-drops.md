# first-drops: an agent that drops most samples can leave one of its first windows complete

**Found by** a model that ran further seeds of `TrueCoverageTest`.

**Symptom.** Two of 16 sFlow agents with 48 ports drop 90% of their samples. In 2 of 2,200 random scenarios, a window shortly after their start or restart was complete at a true 0.88.

**Cause.** A port's first `drops` is only a baseline, and its next sample is rare while most are dropped.

**Undecidable at a relay's start.** A port whose first sample states 500 drops sends the same bytes if they happened a day ago as if they happened in this window. Waveline does not count them, since every start of a
relay would otherwise make windows incomplete. After an agent's restart, its uptime could date them. That has not been tried.

**Test.** `TrueCoverageTest.statusIsRightBeforeMostPortsHaveStatedTheirDropsTwice` is an expected failure.
