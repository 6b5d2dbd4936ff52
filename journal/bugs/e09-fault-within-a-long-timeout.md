# detector E9: a fault shorter than an overlong active timeout got no alarm

Found by a model that tested slow exporters; hidden-load.md has four failed attempts to tell such a fault from a queue sooner.

**Cause.** A fault like a standing queue waits until a long flow would have been exported. If it ended before, its score fell and it was no longer assessed.

**Fix.** On a link between switches, a slowdown that has had slow flows for 50 s keeps its score and stays a suspect until the wait is over. It is then judged as any other, so its alarm can come after its end.

**Result.** On 8 calibration runs with timeouts of 60 or 80 s, 20 of 24 faults of 60 s were named instead of 10. Their 64 elephant events raised no alarm, nor did 65 events of five kinds in 5 further runs.

**Still open.** Shorter faults, for which a late alarm would be of little use, and faults on host links.

**A second attempt, which failed.** Holding the evidence from 15 s of slow flows on passes the expected failure, a fault of 20 s. Ten fresh runs with a timeout of 60 s had 40 faults of 20 to 45 s and 140 events of 15 to 50 s on links between switches.
It named 13 of the faults instead of 8, but gave 11 of the events a `suspected_fault` advisory instead of none: bulk copies, microbursts and starved traffic classes. Neither version raised a false alarm. Two wrong advisories for each late right one are no gain, so it was left out.

**Cost.** An alarm can come after its fault's end. Speed was not measured.

**Test.** `ExporterBehaviorTest.namesAFaultThatIsShorterThanTheActiveTimeout`. `namesAFaultOfTwentySecondsDespiteALongTimeout` is expected to fail.
