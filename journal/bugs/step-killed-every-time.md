# A step that the kernel always killed stopped publication

Found by an independent model reading the fix of W14.

## Symptom

A window whose step exceeds the memory of the machine, or crashes the JVM, was retried without end.

## Cause

Since W14 only an exhausted heap or a timeout counted as a failed attempt.

## Fix

`-XX:OnError` records a crash like an exhausted heap. At its start a node does the same if `oom_kill` in `/proc/vmstat` has changed. Killers in
user space leave no trace, so every end counts once a node has had 32 inside the step of one window.

## Cost

The counter belongs to the machine, so an OOM kill of another process makes a simultaneous plain kill count as one of the four attempts.

Publication waits for the 32 kills: 89 s with three simulated analyzers that restart in 1 s, while the test of d35e9d7 allowed 60 s. This is open as
`unexplained-step-kills`. The release's limit of four kills met that test, and [caused W14](w14-kills-during-a-step.md).

A lower limit was tried. From the sending of five windows to their last outcome, the simulation took 95 s with a limit of 32, 62 s with 16, 48 s with 12 and 36 s with 8.
A limit of 12 would meet the 60 s, but would discard the records of a sound window after about 16 kills from outside. Up to the last kill, both cases leave the same files.
The limit stays, because a delay is better than lost records.

## Test

`StepFailureTest.skipsWindowInWhichEveryProcessIsKilled`, `KernelOomKillsTest`, and the expected failure `skipsWithinAMinuteAWindowInWhichEveryProcessIsKilled`.
