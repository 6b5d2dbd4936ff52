# W6: copies decoded with a stale template replaced correct ones

Found by an independent model testing the relay.

**Symptom.** A template changed while one relay of a pair was stopped. After its start, 46,223 records were counted of 44,799.

**Cause.** Saved templates were trusted, and of two fully decoded copies the one with the least bytes counted.

**Fix.** A message says whether a template was restored and not yet refreshed, or has not fitted a data set, as after a lost template
datagram. Such a copy loses against any other. A restored template that leaves four or more bytes of nonzero padding decodes nothing
until it is sent again, which also protects a single relay. The flag is not part of a window's digest.

**Cost.** Flagged messages have format version 4, so analyzers are upgraded before relays. A restarted relay makes one more hash
lookup for each data set.

**A change that keeps the record length** was still misdecoded by a single relay. Not decoding until the refresh would lose up to a template interval at every restart, and holding
data until its watermark would cover only the last 4 s. But another layout rarely decodes to possible values. A restored template now decodes nothing while most of its records have an impossible
packet size, order of times, end time, protocol or source address. Some exporters always send such values, so the kinds that a definition's data has had are saved with it
(version 3 of the file) and do not count. One data set in 61 is read twice for that. The first start after the upgrade makes no such check.
At first one such set made the template stale, and an independent model lost a switch's records to one DHCP record. Now such a set only waits, and later possible records outweigh it.

**Still open.** If only fields with interchangeable values move, such as the two addresses, nothing can tell: a flow from A to B under the new template has the bytes of a flow from B to A under the saved one.

**Tests.** `AdmissionTest.copyDecodedWithARestoredTemplateLosesUntilTheTemplateIsRefreshed` and the tests named `restoredTemplate...`.
