# simulation-97: the wait for a route feed passed for an outage

**Found by** seed 97 of the cluster simulation at `92923120`. It is a regression of [record-2](record-2-returning-relay-loses-backlog.md).

**Symptom.** `P4_MAJORITY_PUBLISHES`: a window waited over 60 s. A region returned 47 s into its outage, and the new attempt added 12 s for unknown senders.

**Cause.** A new attempt took the whole time since the last publication for an outage, although the cluster had had a majority and heard a relay throughout.

**Fix.** The timer carries the last time at which the cluster had a majority and heard a sender to the next attempt, which measures the outage from it.
That time stands still during a wait. The last publication still counts if it is later, or if no attempt's report has survived.

**Cost.** Every probe and report of the localizer has one more `SenderDelay`.

**Test.** `RouteFeedTimeoutTest.newAttemptDuringTheWaitForAFeedAwaitsNoUnknownSenders` failed before. Seed 97 passes at `92923120` with the fix applied.
