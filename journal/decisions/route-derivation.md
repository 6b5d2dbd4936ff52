# Deriving routes from the topology

## Problem

A site without a forwarding-table feed needs shortest-path routes. On the benchmark fabric a search
from each of 22,000 racks is 5 billion edge visits, and a route for each switch and rack is 570M lines.
Neither was built.

## Design

- Racks with the same neighbors have the same distances from everywhere else, so they share one search:
  924 instead of 22,176. This comes from the graph, and assumes no Clos structure.
- After an event, a search is repeated only if the link breaks its distances, and a table is rebuilt only
  at the link's ends and next to a changed distance.
- Tables are aggregated on a trie of host addresses: a node gets an entry when most of its blocks differ
  from what it inherits. That is not minimal, but gave 144,312 routes, 5.6 a switch.

Full tables took 2.2 s. 300 events took 35 s and gave 774,893 updates (commit 2f08342, one run). We
had expected changes to be local. They are not: when a rack uplink fails, that plane is no longer a
shortest path to the rack, and every other rack gets an exception.

## Restarts

The feed has no state of its own. Full tables are dated 0 and are a function of the links that are down, so a
restart that reads the same events repeats only lines that the cluster ignores. A property test compares
incremental tables with fresh ones, and it found a violation: a rack's own block was labelled when it
shared a search with its siblings and skipped when it was alone. Forwarding was the same, but the prefixes
differed, which would have left stale routes after a restart. Own blocks are now always skipped.

Watermarks from the clock are written only after the input has been idle for a second, so they cannot overtake
a backlog of events.

## Changing the topology

Full tables dated 0 make a restart harmless, but a running cluster ignored the tables of a changed
topology for the same reason. Dating them by the clock at each start would have fixed that and left the
old topology's longer prefixes in force. So the date is an argument, `--from-ms`, and `--replace` withdraws
every entry that the previous feed ever had.
