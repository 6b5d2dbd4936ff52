# core-2: ending a maintenance and starting it again counted a window's flows twice

**Found by** an independent model testing the cluster core.

**How it showed.** With a model lag of 2, a maintenance ended just before a window and began again just before its publication. Five analyzers counted the window's flows twice,
and `verify` mismatched. The new test also shows a mismatch on three analyzers, and a failed step.

**Cause.** `LocalAnalysis` recorded the window's inputs when it was created, and loaded the context later. The end of the maintenance fenced nothing, so the workers got other inputs than
the recorded ones. The restart made the recorded inputs current again, so the next attempt kept the workers. `WindowWorker.setContext` then counted again, while `ResumableWorker` kept its earlier answers.

**Fix.** An analysis whose context differs from its recorded inputs does not continue in another attempt. A worker now throws if its context changes in more than routes, so the same mistake
elsewhere fails the step instead of miscounting.

**Cost.** Such a window is counted from the start if the attempt changes.

**Test.** `MaintenanceChangesTest.restartAtEveryStageOfAWindowCountsItsFlowsOnce`. Two of its four rows failed before the fix.
The simulation's `INPUT_CHANGES` does the same at random stages, with changes of the topology, and catches the planted bug `restarted-maintenance`.
