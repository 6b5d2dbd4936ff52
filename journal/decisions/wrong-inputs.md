# Wrong inventories and routes

## Problem

A wrong ifindex or order of next hops gives a healthy link the flows of a faulty one, with no loss of evidence. A topology that was
wrong for 30 s closed an alarm as drained, and the fault was then learned as normal.

## Results

384 hosts with loss on a host link, a rack link and a spine link. The last two columns are from one run each.

| Mistake | Before | Racks export | Every switch exports |
| --- | --- | --- | --- |
| Next hops of the aggregation switches reversed | A sibling named | The same, with a caveat that lists the faulty link | The faulty link |
| Two uplinks' interfaces exchanged at the rack | Both named | One set of the two | One set of four; `doctor` names the switches |
| All ifindexes off by one, in the routes too | A sibling named | Sets that contain both core links | A set for the rack link; the spine link was missed |

A route whose next hop is not in the inventory is refused on input, so an inventory that alone is off by one gets no further.

## Options

- **Reversed next hops on a switch that exports nothing** leave no trace in the records. An advisory for every such link would remove all
  spine alarms under the most common export setup, so the alarm has a caveat. For the same reason `doctor` notes it without failing.
- **Exchanged interfaces** contradict no record of one end either. They are recognized by their result: equal harm in opposite directions of two
  links. Restricting that to parallel cables would have missed the example, whose links lead to different switches.
- **Checks by port** would name the cable, but need a counter for every link if a whole inventory is wrong. They are counted by switch.
- **Keeping the alarm and the baseline of a removed link was not enough.** Under its wrong id the link had no alarm, its fault was learned within
  30 s, and the restored alarm ended as recovered. Nothing is learned now while a removed link has an alarm.
- **A drain is told from a lost feed by the routes that remain.** We first looked at the other links of the same switch, but a spine keeps its routes
  to other racks. The parallel links, which would take the traffic, are the right set.

## Incomplete windows

They now run all rounds and add evidence, but teach nothing. With one of three regions silent for 150 s (4 runs, 24 faults, 48 other events)
there was no false alarm, and 17 faults were named. Of the other 7, five were in the silent region and two between regions.
