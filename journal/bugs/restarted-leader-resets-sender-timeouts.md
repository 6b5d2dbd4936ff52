# A dead relay stopped publication during back-to-back restarts

Found by an independent model testing recorded histories, in 3 of 4 runs and also on 245aea60. It was a stated limit of [an earlier fix](sender-timeouts-in-short-attempts.md).

**Symptom.** One relay was dead, and each of three analyzers was restarted as soon as the previous one was ready. Nothing was published for 83 to 100 s, until the restarts ended (C3).

**Cause.** A restarted leader reset the senders' timeouts in the logged assignment, because it could not know their age. If it also replaced the localizer, no other copy was used.

**Fix.** It keeps them if the logged attempt has committed no window and one of its processes is still live. A commit shows that the sender may have recovered,
and a restart of all nodes still gives every sender its whole timeouts.

Also tried: the new localizer took the delays from its last probe. Alone, that left most simulated runs without a window for 120 s, and with the fix it gained at most 5 s.

**Measured.** On real processes, the longest wait of a window was 24 s and 20 s in two runs. In the simulation, with five seeds each:

| Downtime of a node | Before | After |
| --- | --- | --- |
| 3 s | 31 s to over 120 s | 26 to 39 s |
| 1.5 s | over 120 s | 28 to 33 s |
| 0.5 s or none | over 120 s | 65 to 93 s |

The last row is open as `continual-restarts`. Timeouts run only while all owners answer, and such attempts are short.

**Cost.** A delayed sender can be expired earlier, as under a leader that has not restarted.

**Tests.** In `SenderTimeoutTest`: `expiresDeadSenderWhileThreeNodesRestartBackToBack`, `restartedLeaderResetsTheLoggedDelayOfASenderThatHasRecovered`,
and the expected failure `expiresDeadSenderWhileThreeNodesRestartBackToBackInHalfASecond`.
