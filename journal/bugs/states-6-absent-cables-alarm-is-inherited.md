# states-6: a healthy cable inherits the alarm of a cable that is absent from the inventory

**Found by** an independent model testing the second fixes of drains.

**How it showed.** A cable with an alarm left the inventory, and a healthy one took its id within two minutes. That had the state `alarm` for 45 to 105 s.

**Cause.** `RemovedAlarms` kept only the id of a cable that had left. `Watchlist` also passed the alarm on if the cable left and its id was taken in one change, as happens with consecutive ids.

**Fix.** A removed alarm keeps its cable's ends, which follow renamed devices. A link with the alarm's id continues the alarm only if it keeps a port or both devices, had no other id before,
and the cable is not elsewhere in the inventory. Otherwise the alarm ends as `drained`.

**Cost.** The section `watchlist` has version 12, and still reads the earlier ones. An alarm whose link was already absent at the upgrade follows its id for the rest of its two minutes.
A new member between the same two devices that takes the id cannot be told from a correction of both ifindexes, and keeps the alarm until it recovers.

**Tests.** `WatchlistTopologyTest`, and `healthyCableThatTakesTheIdOfAnAbsentCableInheritsNoAlarm` and `healthyCableThatTakesTheIdAsTheAlarmedCableLeavesInheritsNoAlarm` in `RenamedAlarmsTest`.
