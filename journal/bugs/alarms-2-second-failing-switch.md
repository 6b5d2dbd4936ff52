# alarms-2: a second failing switch got link alarms in place of its advisory

**Found by** an independent model testing the alarms, as a regression from the fix of [detector-3](detector-3-failing-spine-hides-link-fault.md).

**How it showed.** An aggregation switch lost 3% of its packets and had its advisory. A rack switch below it then lost 10%, and both its uplinks got alarms.

**Cause.** A link to a switch with an advisory did not vote, however slow it was. The rack's other uplink thus had no sibling in its tier, and the excluded link explained the remaining slow flows of the host links.

**Fix.** `Siblings` tests such a link against the rate on the other links of the advised switch. If it is slower, it votes as slow and is a cause within the group.

**What failed.** Letting that link also vote as healthy gave five alarms in one run. The rate of the second switch included the loss of the first, so their common link seemed to clear the first.

**Test.** `second-failing-switch:5102944` in `regressions/runs.txt`, which failed before.

**Cost.** In 44 runs with two failing switches, alarms on their links fell from 22 to 2; analysis version 13 had 2. The fix was developed on these runs.

**Still open.** In one of those two runs, both switches lose 10%, and analysis version 13 has no alarm. An uplink of the rack switch gets one 3 s after the end of that switch's failure. The run is `second-failing-switch:41000005944` in `known-failures.txt`, under duty-6. In 12 fresh runs, no link got an alarm.
