# N13 to N16: wrong statements of the console and the API

| Id | Cause | Fix | Test |
| --- | --- | --- | --- |
| N13 | Only the explanation took `window_ms`; alarms and states were the present ones | A past snapshot undoes the feeds' later events. It needs no stored state, and costs one page for each 128 later events | `PastStateTest`, `ConsoleTest` |
| N14 | An incast's flows are their own peer group, so the outliers are the opposite flows, whose ACKs meet the queue | A link without an alarm reports the direction of its load | `OtherEventsTest` |
| N15 | A window without records has no explanations, and the page read that as no evidence | The page and `explain` say why, and point to the alarm's stored evidence | `ConsoleTest` |
| N16, switches | A rack's four full uplinks share the slow flows, so none was a congested *cause*, and only such causes explained slow flows elsewhere | Any link between switches that a surge fills counts as a nearby queue | `RackIncastTest` |
| N16, drains | A drain withdrew one end's route. The other end kept a route that no traffic reached, which counted as routed | The state follows the routes backward to a host | `TransitSearchTest`, `RackIncastTest` |

In the reported scenario, the 200 s of the incast had a finding for a healthy switch in 38 of 40 windows, and two `link_set` advisories. They now have none; the switch that really fails in the last window is still listed.
