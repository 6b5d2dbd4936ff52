# An empty token file ended the counter connector

**Found by** an independent model reading the connectors. A token file can be empty for a moment during a rotation.

**Cause.** The file is read for each request, and a poll caught only I/O errors.

**Fix.** Invalid input during a poll counts as a failed request, so `/readyz` reports it and the next poll repeats it.

**Cost.** None known.

**Test.** `CounterConnectorTest.continuesAfterTheTokenFileWasEmpty`.
