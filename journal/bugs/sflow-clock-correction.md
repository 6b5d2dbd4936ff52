# Correcting an sFlow relay's clock made its next records late

Found by an independent model testing recorded client histories.

**Symptom.** After a step back by 9 s, 4 s of records were `late`, and the relay reported more records as `acked` than it had received.

**Cause.** The new sender read the spool again. It took over watermarks that were too near to be discarded, and sent answered messages again.
A step was also followed to up to 10 s before the end of the published windows.

**Fix.** Watermarks from before a step are limited to what the stepped clock can guarantee, and answered messages are skipped. Only a step that an exporter votes for has the 10 s of tolerance.

**Cost.** Not measured.

**Tests.** `ForwarderTest.closesNoWindowThatTheSteppedClockHasNotPassed`, `CaptureClockTest`.
