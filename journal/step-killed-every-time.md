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

## Test

`StepFailureTest.skipsWindowInWhichEveryProcessIsKilled`, `KernelOomKillsTest`, and the expected failure `skipsWithinAMinuteAWindowInWhichEveryProcessIsKilled`.
