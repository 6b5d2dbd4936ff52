# The inventory divides the switches between route writers

**Problem.** A writer's scope was a set of regions. A region with FRR switches and gNMI switches needs two connectors, and the second would stand by for the first.

These were compared on paper.

| Option | Result |
| --- | --- |
| Each writer claims a list of switches at its takeover | Needs no column. But a claim of 26,000 names exceeds a log entry, overlapping lists take switches from each other in turn, a new switch without a claim stalls every window for 45 s, and a retired writer needs a command |
| A watermark and an epoch for each switch | The same problems, and 26,000 entries change with each batch |
| A `route_feed` column, which defaults to the region | Chosen. The sets are disjoint and complete by construction. Fencing, expiry and the log format stay as they are, and the connector reads its switches from the cluster |

Lines for another feed's switch are dropped with a warning. Refusing them would end a connector whenever a switch moves, since its takeover restates all that it ever sent.

**Cost.** A connector for each switch is impractical, because every batch lists all feed names. When a switch moves out of an expired feed, the windows that
are still open see its last routes as known, until the new feed marks it unknown about a second later. A change of region always did the same.

**Found on the way.** The extended property test found [a defect of takeovers after a restore](../bugs/takeover-route-before-its-table.md).
