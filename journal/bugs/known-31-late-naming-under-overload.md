# known-31: under overload, some faults are named after 120 s

**Found by** a model that [measured overload on real processes](../decisions/overload.md#real-processes). **Open.**

**Cause.** A fault in one direction needs four consecutive windows, because it must outwait a long flow's first record. At three times the capacity, they take 60 s. A fault that starts just after
the first of a run's last four windows has begun misses that run. That window ends 5 s later, its run takes 60 s more, and the next run takes another 60 s. The fault is thus named after at least 125 s,
whatever the length of the runs and the spans between them.

**Failed attempt.** [Shorter runs](../decisions/overload.md#shorter-runs-gain-nothing) end before such a fault has its evidence, and named no more faults in time. Only a faster step or a detector that needs fewer windows would help.

**Test.** `PublicationDelayTest.publishesFourConsecutiveWindowsWithin120SecondsOfAnyOnset` is expected to fail.
