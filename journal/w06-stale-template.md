# W6: copies decoded with a stale template replaced correct ones

Found by an independent model testing the relay.

**Symptom.** A template changed while one relay of a pair was stopped. After its start, 46,223 records were counted of 44,799.

**Cause.** Saved templates were trusted, and of two fully decoded copies the one with the least bytes counted.

**Fix.** A message says whether a template was restored and not yet refreshed, or has not fitted a data set, as after a lost template
datagram. Such a copy loses against any other. A restored template that leaves four or more bytes of nonzero padding decodes nothing
until it is sent again, which also protects a single relay. The flag is not part of a window's digest.

**Cost.** Flagged messages have format version 4, so analyzers are upgraded before relays. A restarted relay makes one more hash
lookup for each data set.

**Still open.** A single relay cannot notice a change that keeps the record length: with two fields of one width exchanged, the same bytes are valid under both templates.
Not decoding until the refresh would lose up to a template interval at every restart. Holding data until its watermark would cover only the last 4 s before the refresh, and lose as much on SIGKILL.

**Tests.** `AdmissionTest.copyDecodedWithARestoredTemplateLosesUntilTheTemplateIsRefreshed` and `restoredTemplateDecodesNothingOnceADataSetDidNotFitIt`.
