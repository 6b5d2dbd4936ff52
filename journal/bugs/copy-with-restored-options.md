# A restarted relay's former sampling interval replaced its partner's

Found by an independent model testing the relay.

**Symptom.** The interval changed from 1 to 35 while one relay of a pair was stopped. After its start, three congested links got false alarms.

**Cause.** Only templates were marked as restored (W6). Once they were refreshed, the copy with the least bytes counted, which had the lower interval.

**Fix.** Each saved interval and boot time stays marked until it is announced again or expires, and marks the messages of its session as unconfirmed.

The same model then showed it with a running relay that had only lost the options datagram. That relay cannot know, unless it distrusts its options after every sequence gap, which would make
most batches provisional. Its partner does know: for 10 minutes after a template or an option has changed it sets a flag, and a flagged copy wins. The flag is not part of the digest.

**Limit.** A single relay has nothing to compare.

**Cost.** One more flag in message version 4. Speed was not measured.

**Tests.** `AdmissionTest.copyWithAFormerSamplingIntervalLosesUntilItIsAnnouncedAgain` and `copyOfARelayThatMissedARedefinitionLoses`.
