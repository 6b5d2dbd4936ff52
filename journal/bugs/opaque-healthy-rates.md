# Healthy rates absorbed faults behind opaque hashes (W67, detector G1 and G2)

**Found** on an independent model's dataset of Linux TCP, where a reduced rate on `a11-s3` got nothing.

**Causes.**

- The screen took the healthy rate from the flows that cannot cross the most suspect link. The evidence round then replaced it by the rate of all flows, three times as high.
- The mild outliers that only may cross a suspected link stay in the healthy counts, but their flows were deducted from the exposure. With 16 tied links the mild rate was 0.22 to 0.43, where 0.12 of the flows were outliers.

**Fix.** The first rate bounds the second, and the mild exposure loses only the flows that are known to cross a suspected link.

**Result.** That dataset has all six faults named, `a11-s3` by a set after 34 s.

| 120 seeds from 9,440,000 of `regressions/spread-fault.yaml` | fdae93c | After |
| --- | --- | --- |
| An alarm, and its mean time | 31, 19.6 s | 29, 15.5 s |
| An advisory | 66 | 70 |
| Nothing | 24 | 22 |

Neither version had a false alarm there, or in 432 other events behind opaque hashes. 35 runs of seven cases of the suites named the same faults in both, in 1,114 and 1,121 s.

**Cost.** Sets are narrower, so a weaker second fault is less often inside the first one's set by chance. Four faults were gained and two lost. One of those, on seed 9440022256, had an alarm after 77 s
and stayed a suspect beside a stronger fault, until [it got a set of its own](hidden-opaque-fault.md).

**Test.** Seeds 9440067256 and 9440070256 of that scenario. The second needs both changes.
