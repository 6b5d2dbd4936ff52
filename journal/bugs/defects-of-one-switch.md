# A switch's impossible records were lost after a restart, or validated a stale template everywhere

Found by an independent model testing the relay, in the fix of odd-record-validates-template.md.

**Symptom.** A switch had always sent runs of 25 records without packets. After a relay's restart, with an unchanged template, 29 records were not decoded.
And one datagram with 17 impossible records of 32 made the defect usual: after a later template change, 320 misdecoded records of four switches counted.

**Cause.** Only a definition's defects were saved, not an exporter's, and a set counted as wholly impossible if most of its records were.

**Fix.** The excess is that of impossible over possible records. A decisive one makes the defect usual only at that exporter. Below that, its greatest excess is saved,
and a restored template outlasts a run of that length there. A defect of every inspected set stays usual for the definition.

**Cost.** Version 4 of the `templates` file, with 10 bytes for each such exporter. After a template change, such an exporter can have up to 31 misdecoded records instead of 3, if it sends no more within 4 s.
Each exporter now has to show its own defect, and one set in 61 is inspected. A run that was never inspected, or is longer than all before, still waits for possible records or the refresh.

**Tests.** `AdmissionTest.restoredTemplateOutlastsOnlyARunOfImpossibleRecordsThatTheExporterHasHad`, and `restoredTemplateDecodesNoDefectThatIsUsualOnlyAtAnotherSwitch`, which was an expected failure of W6.
`templatesAndOptionsSurviveRestart` now uses 5 as the unknown version.
