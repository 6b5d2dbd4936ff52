# A restarted relay decoded no NetFlow v9 whose source port had changed

Found by an independent model testing the relay.

**Symptom.** Behind a proxy that had changed the source port, every window had 0 of 1,000 records from a restart to the next template.

**Cause.** Templates are saved by port, and the link from the stream to that port was not.

**Fix.** The templates of a stream that has moved are also saved under a key without a port. Only the next process uses them, as
unconfirmed (W6), since it has no sequence numbers to tell two exporting processes apart. The file's format is unchanged.

**Cost.** Those templates are saved twice. Speed was not measured.

**Test.** `AdmissionTest.netflow9StreamThatChangedItsPortIsDecodedAfterRestart`.
