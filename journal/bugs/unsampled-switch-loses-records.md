# A switch with a constant defect lost its records after a relay's restart

Found by an independent model testing the relay, in the fix of defects-of-one-switch.md.

**Symptom.** Thirty of 60 switches with one unchanged template always reported 0 packets. After 40 datagrams each and a restart by SIGTERM, 12 of them lost all records until their template refresh.

**Cause.** Each exporter had to show its own defect, but only one set in 61 of a specialized template was inspected. An exporter also learned nothing while its defect was usual
for the whole definition, which the first valid set of another exporter ends.

**Fix.** The first 256 records of each exporter, domain and template are always inspected, and an exporter learns its defects whether or not the definition has them.

**Cost.** One more map lookup for each data set, and 12 bytes for each exporter and template; the speed was not measured. An exporter that has sent fewer than 32 records is still judged by its longest run (W6).
Since all first records are inspected, one valid record of any exporter ends the definition's defect. The same model then saw switches with 20 records before a restart lose about 6,900 of 7,200 afterwards.
This stays open, as the expected failure `restoredTemplateDecodesTheConstantDefectOfASwitchThatSentUnder32Records`.

**Test.** `AdmissionTest.restoredTemplateDecodesTheUsualDefectOfASwitchThatSentFewSets`.
