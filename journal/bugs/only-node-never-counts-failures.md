# An only node that ended right after each start reached no remedy

Found by a model writing a simulation test. The node restarted for ten minutes without counting a failure of its step.

**Cause.** It reported failures to itself by a message, which followed the attempt that ended the process. After a reset, failures were also ignored
for the first 10 s of each process.

**Fix.** The only live node reads its recorded failures before it plans the attempt that replaces its predecessor.

**Cost.** Not measured.

**Test.** `StepFailureTest.reachesEveryRemedyWhenTheOnlyNodeEndsRightAfterEachStart`.
