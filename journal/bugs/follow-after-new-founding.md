# `alarms --follow` omitted the alarms of a cluster that was founded anew

Found by an independent model testing the clients.

**Cause.** It kept its offset, and a new feed starts at 1.

**Fix.** It starts again if the feed's first event changes. The history id would not do: it also changes at a restore, which keeps the offsets valid.

**Cost.** One more request for each poll.

**Test.** `FeedCommandTest`.
