# The full tables of a restarted feed superseded a delayed link event

Found by an independent model testing the clients.

**Symptom.** An event reached the file 35 s late, between two restarts of `routes derive --live --cluster`. It never took effect, and 5 of 30 traces stayed wrong.

**Cause.** The first restart dated its full tables 10 s before the cluster's watermark. The second derived the event at its own, earlier time, so its routes were taken for repeats.

**Fix.** The tables are dated at the last event that they contain. No later line of the file takes effect before that.

**Cost.** None known.

**Test.** `DerivedFeedResumeTest.fullTablesOfARestartDoNotSupersedeAnEventThatArrivesLater`.
