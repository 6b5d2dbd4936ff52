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

**Limit.** A contact counts from when the leader reads the response. One that was delayed across the cut extends the 6 s by that delay.
This is open as `delayed-majority-contact`, with the expected failure `followerIsUnreadyAfterSixSecondsAlthoughTheLeaderReadsResponsesLate`, in which the leader is paused.
Followers could echo the leader's stamp to date a contact by its request. That was not built: it takes a round trip from every follower's 6 s, which an election already needs.

**Test.** `FollowerReadinessTest`.
