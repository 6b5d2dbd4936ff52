# swapped-event-ports: an old event is described with another cable's ports (open)

**Found by** an independent model testing the operator's tools.

**How it showed.** After two cables exchanged their ids, the description of an earlier alarm named the other cable's ports.

**Cause.** The feeds and the deliveries look an event's link id up in the present inventory. Open events at a selected time use that time's inventory.

**Why it is open.** No fix was tried. `EventLinks` could follow the cable, but it decodes and compares a whole inventory for each version that a list of events spans, on every refresh of the console, and a lost blob would stop a delivery. The renames of each change should be archived instead, which changes the stored format.

**Test.** `PastStateTest.describesAnOldEventWithItsCableAfterAnExchangeOfIds`, an expected failure.
