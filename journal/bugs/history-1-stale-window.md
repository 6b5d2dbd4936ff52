# history-1: a rack's last uplink was granted on a window from before the request

Found by an independent model testing recorded histories.

Publication stalled while three of a rack's four uplinks failed. A request 18 s later got the fourth, "would keep 3 healthy links".

**Cause.** Any window could decide a request, also one of the backlog.

**Fix.** `DrainLog.listQueries` gives a window only the requests from before its end. That is an input of the localizer, so old log entries replay as before.

**Test.** `DrainLogTest.aWindowThatEndedBeforeARequestDoesNotDecideIt`.

**Cost.** A decision waits for the end of the present window and its publication.

The first version compared with the clock alone, and a replayed dataset then decided nothing (`ComplaintToRepairTest`). In a replay, the request now records the end of the latest window.
