# One earlier odd record validated a stale template for all switches

Found by an independent model testing the relay, in the fix of quiet-switch-validates-template.md.

**Symptom.** One switch once sent a single record with no packets. Later, all switches exchanged octets and packets while the only relay was stopped.
All 12,000 misdecoded records counted in complete windows.

**Cause.** One data set made its defect usual for the definition, at every exporter and for good.

**Fix.** A defect is usual while every inspected set of the definition has had it, or once one exporter has sent 32 more impossible than possible records.
The second rule alone failed two tests in which a relay restarts after an exporter's first record.

**Cost.** Up to four map operations for each inspected set, and one lookup for each other set; the speed was not measured. If under half of a switch's records are
impossible, a run of more than three just after a relay's restart waits for possible ones or the refresh.

Since defects-of-one-switch.md, the second rule applies only to that exporter.

**Test.** `AdmissionTest.occasionalImpossibleRecordsMakeNoDefectUsual`.
