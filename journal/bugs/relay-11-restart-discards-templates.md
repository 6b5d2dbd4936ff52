# relay-11: a relay restart discarded the templates of switches with a counter for each template

Found by an independent model testing the relay.

**Symptom.** After a restart without a missed datagram, 24,000 of 24,000 records were lost until the next refresh.

**Cause.** One position was saved for each stream, and the next message of a lower counter was taken for a reboot.

**Fix.** Once a stream's numbers have gone back, each of its templates gets a position, and is compared with its own. They are further entries of the same
table, so the file keeps its version. A file of an earlier release has none, so the restart that upgrades the relay can still discard the templates.

**Test.** `StaleTemplateTest.savedTemplatesWithACounterEachApplyIfTheirOwnSequencesContinue`.

**Cost.** 16 saved bytes for each template of a stream with several counters or with reordering. In such a stream, a message of a template without a position
shows no reboot.
