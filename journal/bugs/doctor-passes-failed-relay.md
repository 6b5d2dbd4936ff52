# `doctor --relay` passed a relay that had stopped working

Found by an independent model testing the operator's tools: "No problems found" after 75 s without a datagram, and after 84 s without
an acknowledgement. `status.json` had only totals since the start, and `doctor` ignored the clock error.

The relay now measures both durations on its monotonic clock and adds them to the file. `doctor` reports either after a minute, and a
clock error of over 1 s. The file of an earlier relay, without the fields, is still read.

Cost: two more fields in `status.json`.

Tests: `OnCallCommandsTest.doctorNamesARelayThatFailedAfterItsStart`, `ProgressTimersTest`.
