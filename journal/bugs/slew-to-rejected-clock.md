# A relay gradually adopted a clock step that it had rejected

Found by an independent model testing recorded client histories.

**Symptom.** Under two hours after its system clock stepped ahead, a relay refuses every datagram as late.

**Cause.** The capture clock went on slewing towards the system clock at 500 ppm after the exporters had outvoted it.

**Fix.** Beyond a difference of one second, it slews only while most export times are nearer to the system clock. Never slewing there would
have kept an error of two seconds forever, since such messages are admitted and vote against the step.

**Cost.** Not measured.

**Test.** `IntakeTest.doesNotSlewTowardsAStepThatItRejected`.
