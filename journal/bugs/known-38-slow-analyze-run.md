# known-38: one run of `analyze` took four times the usual CPU time

**Found by** a model [comparing two releases](integration-of-the-redesigns.md#not-resolved). **Not reproduced.**

**Symptom.** `analyze --threads 1` of `small` (seed 77, `--record-rate 100`) took 162 CPU-seconds once, and 36 to 40 in seven other runs of c96d1834.

**Repeats.** Commit 9bc44e4c ran on three cores of a busy machine, with a log of its compilations. The table has the user time; the system time was under 0.8 s.

| JVM options | Runs | CPU-seconds |
| --- | --- | --- |
| `-Xmx2g -XX:ActiveProcessorCount=4` | 16 | 33.6 to 40.2 |
| `-XX:ActiveProcessorCount=32`, so that the JVM's threads outnumber the cores | 1 | 38.5 |
| `-Xmx160m`, for frequent garbage collection | 1 | 45.7 |
| `-XX:TieredStopAtLevel=3`, without the optimizing compiler | 1 | 146.2 |

**Probable cause.** Only the last row comes near 162, so the optimizing compiler probably delivered little or no code in that run. Why it did not is unknown.
The 16 logs have no failed compilation, and no method of Waveline that lost its optimized code more than twice a run on average.

**Test.** None. The same input does the same work in every run, so no count can show the difference, and disabling the compiler would only test the JVM.
