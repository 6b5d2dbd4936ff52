# unstated-drops: an sFlow agent that began to drop most samples left a further window complete

**Found by** a model that ran further seeds of `TrueCoverageTest`.

**Symptom.** Two of 16 agents with 48 ports began to drop 90% of their samples. The window after the onset had a coverage of 0.954 at a true 0.894.

**Cause.** A port states its drops only with its next sample. With 35 samples a window, half of the ports had stated nothing yet.

**Fix.** An agent that states more drops than samples is taken to have at least its usual volume.

**Test.** Seed 30,732 of `TrueCoverageTest.statusIsRightInAScenarioThatOnceFailed`.

**Cost.** Coverage is too low if such an agent's traffic falls just as it begins to drop.
