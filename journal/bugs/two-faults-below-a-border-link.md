# W68: two weak faults gave a healthy border link an alarm

**Found** by the run `second-timestamps:2390`.

**Cause.** Two links of one spine lost 0.17%, in opposite directions. Only flows between regions showed it, and they have the spine's border link in common. Each rival alone explained half of them, which left the border link a margin.

**Fix.** A link that carries only flows between regions is also compared with its two best rivals together, one for each direction. Both faults get their alarms, and the border link none.

**Failed.** Giving no margin in a window in which each direction's slow flows mostly cross one link. Windows with slow flows in one direction only still added up to a margin.

**Cost.** None was seen in 36 paired runs with 115 mild losses on spine and border links and between regions.

**Test.** That run, in `regressions/runs.txt`.
