# swapped-event-ports: an old event was described with another cable's ports

**Found by** an independent model testing the operator's tools.

**How it showed.** After two cables exchanged their ids, the description of an earlier alarm named the other cable's ports.

**Cause.** The feeds and the deliveries looked an event's link id up in the present inventory.

**Fix.** `EventLocator` looks the id up in the inventory of the event's window, or in that of its raised event if it ended as `drained`. The description has the present link if that shares a port with
the cable, and otherwise the link as it was. No inventories are compared, and no stored format changes.

**Cost.** The first description of an event decodes its inventory, if that is not in memory. Each node then keeps the latest 16,384 links. If that inventory is lost, the event is described and delivered without ports.
An event from before the oldest retained inventory uses that one. Its `url` still opens the page of the link id. The time was not measured on a large fabric.

**Tests.** `describesAnOldEventWithItsCableAfterAnExchangeOfIds` and `describesEachEventWithTheCableOfItsAlarmAcrossAnExchangeOfIds` in `PastStateTest`.
