# history-5: `/alarms/open` answered for a window that was not published

**Found by** an independent model checking recorded histories, and by one testing the API under stress, as stress-9.

**How it showed.** A node that lagged answered 200 and no alarm for the very window that raised one, and so contradicted other nodes.

**Cause.** The open lists of both feeds read the time without comparing it with the latest window.

**Fix.** They share `TimeSelection.findPublishedTimeMs` with the other endpoints that take a time. Times before the retained history are still answered, because the feeds are kept for good.

**Cost.** A program that asks about a window too early now gets 404.

**Test.** `PastStateTest.refusesAWindowThatIsNotPublished`.
