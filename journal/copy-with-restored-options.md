# A restarted relay's former sampling interval replaced its partner's

Found by an independent model testing the relay.

**Symptom.** The interval changed from 1 to 35 while one relay of a pair was stopped. After its start, three congested links got false alarms.

**Cause.** Only templates were marked as restored (W6). Once they were refreshed, the copy with the least bytes counted, which had the lower interval.

**Fix.** Each saved interval and boot time stays marked until it is announced again or expires, and marks the messages of its session as unconfirmed.

**Limits.** A single relay has nothing to compare. A running relay that lost the options datagram does not mark its copies.

**Test.** `AdmissionTest.copyWithARestoredSamplingIntervalLosesUntilItIsAnnouncedAgain`.
