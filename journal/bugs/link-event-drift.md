# One link event out of order postponed all following ones

Found by an independent model testing the fix of link-event-out-of-order.md.

**Symptom.** Of 5,000 events with one time, the second was 1 ms older. The routes of an event 100 ms later were dated 5 s after the burst.

**Cause.** Each event was compared with the adjusted time of the previous one, so each added 1 ms.

**Fix.** It is compared with the newest unadjusted time, and no event is dated more than 1 ms after that.

**Cost.** Consecutive events out of order share one time and one derivation.

**Test.** `RouteDerivationTest.eventsOutOfOrderDoNotPostponeLaterOnes`.
