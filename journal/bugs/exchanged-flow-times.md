# Exchanged start and end times hid faults and passed `doctor`

**Found by** a model that rewrote a dataset's templates; see exporter-models.md.

**Cause.** A negative duration was stored as a measured duration of 0.

**Fix.** A start more than 1 ms after the end makes the record's times unknown, in every protocol, so `missing_fields` names the switch.
Exchanging them back would be a guess: a clock step gives the same record.

**Cost.** Such records have no throughput. Speed was not measured.

**Test.** `TemplateDecodingTest.recordWithExchangedTimesHasUnknownTimes`.
