# A second relay turned congestion into false alarms

Found by an independent model testing the relay.

**Symptom.** A redundant relay started after the switches' options records. Three healthy, congested links got alarms.

**Cause.** Its copies had no sampling interval, and so the least bytes. They counted, which understated the load.

**Fix.** A copy that lacks the interval or the boot time loses. This ranks before the template's state (W6), because saved templates are
rarely stale, whereas a new relay always lacks options at first. Only copies with different records are decoded for the comparison.

**Cost.** Copies with different records are decoded for the comparison. Speed was not measured.

**Test.** `AdmissionTest.copyWithoutTheSamplingIntervalOfAnOptionsRecordLoses`.
