# A follower beside a cut-off leader answers for over 6 s

Found by an independent model that checked a recorded history of nine analyzers.

**Symptom.** It answered for 6.9 to 7.6 s in 3 of 3 runs (C5); two followers without the leader did for 5.5 to 5.8 s. No answer was wrong.

**Cause.** A follower is ready for 6 s from its own stamp that the leader echoes. The leader keeps sending heartbeats for 3 s after its last
contact with a majority, and each one started the 6 s again.

**Fix.** The leader reduces the echo by the time by which the stamp arrived after that contact. In a healthy cluster, MicroRaft's `HeartbeatTask`
sends to all followers at once, so the difference is that of their response times. The message format is unchanged.

Rejected: a limit of 3 s, which would make every follower unready in each election.

**Measured.** On five real processes, the last answer came 7.0 to 7.7 s after the cut before the fix, and 5.8 to 5.9 s after it, in four cuts each.
In 600 simulated power losses of a leader of 3, 5 or 9, a follower was briefly unready in 2, both before and after.

**Cost.** The leader sorts its contact times before a message, if a response has arrived since.

## known-27: a paused leader extended the time to 9 s

**Cause.** A contact counted from when the leader read the response. One that had waited through the leader's pause extended the 6 s by that pause.

**Fix.** A follower echoes the stamp of its leader's latest request, in a field that it used to leave empty. The leader reduces its echo to the latest request that a majority has
answered. The response of an earlier release has no echo, and counts from when it is read.

**Cost.** A follower's 6 s start one round trip to the majority earlier, including its sync.

**Test.** `FollowerReadinessTest`. `followerCutOffWithAPausedLeaderIsUnreadyAfterSixSeconds` requires 6 s for all pauses, and `followerStaysReadyWhileTheMajoritySyncsSlowly` still passes with syncs of 1.2 s.
