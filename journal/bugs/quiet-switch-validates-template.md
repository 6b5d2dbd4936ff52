# One record of a quiet switch validated a stale template for all switches

Found by an independent model testing the relay, in the fix of w06-stale-template.md.

**Symptom.** The switches exchanged octets and packets in a template while the only relay was stopped. If one of them sent a single record in 4 s,
all records of the others were misdecoded and counted in complete windows.

**Cause.** Up to three impossible records are decoded with a restored template, as odd flows. Their defects were then learned as usual for the definition, at every exporter.

**Fix.** Nothing is learned from a template that is restored and not yet plausible, or that a data set did not fit. The first start after the upgrade still learns from restored ones.

**Cost.** A switch that sends only impossible records of a new kind after a relay's restart has only the first three decoded until the refresh. Those three can still be misdecoded.

**Tests.** `AdmissionTest.restoredTemplateIsNotValidatedByOneImpossibleRecord` and `dataThatDoesNotFitItsTemplateMakesNoDefectUsual`.
