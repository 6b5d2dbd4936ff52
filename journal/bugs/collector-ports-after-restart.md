# Two IPFIX sessions of one socket shared a stream after a relay's restart

Found by an independent model reading the decoder.

**Symptom.** Until their next templates, both had one source port in their messages, so coverage saw their sequence numbers mixed.

**Cause.** Sessions were told apart when their templates arrived, and only the templates were saved.

**Fix.** The assignment is saved with them. Learning it again from data could exchange the two streams.

**Cost.** Version 2 of the saved templates; version 1 is still read.

**Test.** `ExporterVariantsTest.keepsTheStreamsOfCollectorPortsApartAfterARestart`.
