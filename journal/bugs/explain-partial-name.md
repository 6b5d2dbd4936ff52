# `explain` described another link for a partial name

**Found by** an independent model testing the operator's tools: `explain agg5:6-spine3:3` described `agg5:6-spine3:31`.

**Cause.** Every subject with a colon or a space was taken for a port or an IPv6 address, and exempt from the check for whole names.

**Fix.** The command tests each result with the search's own rule for ports, and compares parsed addresses.

**Cost.** A partial name with a colon or a space is refused, like any other. No stored format changes.

**Test.** `OnCallCommandsTest.inspectsAndSupersedesAnAlarm`.
