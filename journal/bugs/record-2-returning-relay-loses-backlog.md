# record-2: a relay that started during an outage lost its backlog

**Found by** an independent model testing recorded histories.

**Symptom.** The cluster had stopped waiting for a relay, which started again while the analyzers were down. It reached them 4 s after the other relay, and six windows of its spool were `late`.

**Cause.** Windows wait only for registered senders, and a backlog is published within seconds. The wait for unknown senders applied only to a new or restored cluster.

**Fix.** It also applies to live input after 20 s in which the cluster had no majority or heard no sender. A new attempt takes that time from the last publication.
The timer now runs whenever the cluster has a majority, because on congested links the owners seldom answer within one tick.

**Cost.** After an outage of 20 s or more, also one of the only relay, results resume 12 s later.

**Remains.** After a shorter outage there is no wait, because a single failure must pause results for under 20 s. A relay that both starts within it and connects after the others can lose those seconds.

**Tests.** `UnknownSendersTest.countsTheBacklogOfASenderThatStartedDuringAnOutage` failed before, and `waitsForNoUnknownSenderAfterAShortFailure` checks the opposite error.
