# An idle relay made relays that were cut off together lose a backlog

Found by an independent model testing the clients; a regression of W16.

**Symptom.** Two relays were cut off for 39 s beside a restarted standby relay. The one that returned 4 s later had its backlog refused as `late`.

**Cause.** The standby's heartbeats counted as those of a live sender, so the others' timeouts ran although no window could close.

**Fix.** A drained sender runs them only while its watermark is past the open window's start. Ignoring all drained senders would make a finished `replay` wait longer for a dead one.

**Cost.** Not measured.

**Test.** `SenderTrackerTest.idleSenderUsesNoGracePeriodOfSendersThatAreCutOffTogether`.
