# Detector B7: any fit ruled out the unknown cause on a core link

**Found** in a calibration run, as two false alarms on uplinks whose best fit was [hardly a harm](../decisions/stalled-flows.md).

**Cause.** The unknown cause left its scope as soon as a harm had a log posterior above zero.

**Fix.** The harm needs odds of 400 against a healthy link, like every other comparison. The weakest of 182 alarms on core links in 55 runs with faults had 8 nats, so none would be delayed.

The same run had four alarms on parallel links between regions. Its scenario was removed, and they were not reproduced. Fewer than five such links are still taken to fail independently.

**Cost.** A core link whose harm is below those odds gets no alarm. Speed was not measured.

**Test.** `CoreLinkCausesTest.attributesAHarmThatHardlyBeatsAHealthyLinkToAnUnknownCause`.
