# A transient defect stayed usual and validated a stale template

Found by an independent model testing the relay, in the fix of unsampled-switch-loses-records.md.

**Symptom.** The first 40 records of 20 switches had times from before a clock step, and the next 300 were valid. The switches changed their timestamps from milliseconds
to microseconds while the relay was stopped. All 6,000 later records were misdecoded, in complete windows.

**Cause.** Nothing removed a usual defect of an exporter, nor one of a definition once it had been restored from the `templates` file.

**Fix.** Each usual defect of an exporter expires after 256 records without it, and the exporter's longest run is reset with it. A record with the defect offsets 8 without,
so a defect that recurs in more than a ninth of the records stays, and single odd records do not keep it. All sets of such an exporter are inspected.
A definition's saved defects are those of every set that the process has inspected. The restored ones still apply until it exits, because a file of version 3 has no others. The file format is unchanged.

**Cost.** The sets of an exporter with a usual defect are no longer sampled, and all others need one more map lookup; the speed was not measured. A switch with rare long runs
of impossible records can lose one, with lower coverage, if it is the first data after a restart. A template change within 256 records of the defect's end is still misdecoded,
and a run of under 32 records does not expire, so it still admits as many misdecoded records (W6, the expected failure `possibleRecordsEndTheToleranceOfAShortRun`).
Expiring those too was not tried: it would lose the records of a switch with regular short runs again (defects-of-one-switch.md).

**Tests.** `AdmissionTest.possibleRecordsEndAUsualDefect`, `usualDefectPersistsOnlyIfItRecursOften`, `transientDefectEndsWhileAnotherStaysUsual` and
`restoredDefectOfADefinitionOutlastsThePossibleRecordsOfAnotherSwitch`.
