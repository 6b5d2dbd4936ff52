# Reordered sFlow of two agents lowered coverage

**Found by** fresh runs of `sampled-faults`: seeds 8800001492 and 8800008492 named no fault, because most windows were incomplete. The true coverage was above 0.997.

**Cause.** Where two agents of a switch share a sub-agent id, coverage follows each source port's numbers apart. That code assumed export times. With capture times, a
delayed datagram looked like a restart, so all later numbers were left out and then missed in the next window. A datagram that was delayed across a window's end also
made the numbers after it, which that window had counted, look lost.

| Fix | Lowest coverage in 25 s of the two seeds |
| --- | --- |
| None | 0.922 on the first |
| sFlow never shows a restart | 0.970 on the first, and `CounterIdsTest` fails on a real restart |
| No restart across a gap of up to 16 numbers | 0.962 and 0.918. Busy agents reorder further |
| That, and numbers of the previous window are not missing | 0.977 and 0.933 |
| **The latter, and a restart only if the low numbers are nearer to 0 than to the high ones** | 0.997 and 0.996 |

**Tests.** `CounterTallyTest`, which failed before, and `SeparateCountersTest`.
