# Retries to a rack without power counted as its lost records

**Found** by an independent model testing [the fix of detector C3](c03-surge-of-a-lost-rack.md). With one rack of 60 down and ten attempts for each connection, coverage was 0.94,
32 of 52 windows were incomplete, and loss elsewhere got no alarm.

**Cause.** Every record with an end in the silent rack stood for one of the rack's own, also an unanswered SYN.

**Fix.** Only records with the ACK flag count. That run now has a coverage of 0.984, no incomplete window, and the alarm.

**Cost.** A silent rack's surge is not followed if it is not TCP, or if the exporters omit TCP flags.

**Test.** `IdleRackTest.countsASurgeIntoASilentRackOnlyIfItsHostsAnswer`.
