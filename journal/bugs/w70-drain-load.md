# W70: a drain was called safe on half of the load

Found by an independent model testing the verdicts. `safe_to_drain` was true at a stated 49 to 73% where the remaining links would
have been 95 to 104% full.

## Causes and fixes

- A record with an address outside the inventory has no path, and its load was dropped. `OutsideScan` now sums it by switch, and
  `DrainLoads` divides it over the uplinks of every tier above. Each metering point has its own counter and the largest counts, so
  export at several hops does not multiply it. A gateway is charged the hosts' replies in proportion to what enters through it.
  `OutsideLoad` keeps a mean, because a fault suppresses traffic.
- Only the link's two ends had to export. Now every switch below it must, and those of 95% of all hosts, since the downward load
  comes from elsewhere. An incomplete window gives no load, and a coverage of 80 to 100% is extrapolated.
- Only the next hop was checked. The moved traffic is now added to the uplinks of the tiers above.

Two more causes were found by reading. An advisory did not count in the window that raised it. A link that only a default route
used was `drained` and safe, because the routing view kept only the routes that select a host.

Not chosen: calling the load unknown whenever outside records exist, which would refuse every drain in a fabric with Internet
clients; and adding the load to the links' counts, which needs egress interfaces and would change congestion verdicts.

## Cost and limits

The estimates err upward, so some harmless drains are refused. The checkpoint has a new section, `outside_load`, if such traffic
exists. For the far ends of the moved flows, see drain-far-end.md. Flows of hosts that are
missing from the inventory are seen only where a switch exports them.

Tests: `DrainLoadsTest`, `DrainSafetyTest`.
