# Bundles and hosts with several links

The unit of evidence is the cable. A choice that no route states, such as a bundle's member or a host's link, becomes a hop with
several possible cables, like a hop behind an opaque hash. A reported interface or a learned hash narrows it to one.

| Option | Why not |
| --- | --- |
| One virtual link for each host or bundle | A fault on one of four members is diluted fourfold, and the alarm names no cable |
| Detect on the virtual link, then select the member | Needs a second life cycle, and second baselines, maintenance and drain rules |
| Learn each host's bond hash | A host has too few records, and the exporter already tells the link |

## Siblings are compared

Flows of an unknown cable count on all siblings, so a healthy sibling has evidence too. `CableScan` therefore counts only the records whose
cable is known, and `CableComparison` compares the siblings on those. A hash assigns flows to siblings at random, so a host, a service or another link
slows all of them alike.

- A cable is named if it leads each sibling by 9 nats. A week has about e^4 faults, so this errs about once in three years.
- It is *isolated* at 14 nats, against about e^13 events at hosts in a week. An isolated host link is attributed like a link between
  switches, because the host is ruled out.
- Both tests allow one cause to slow 1.25 times as many flows on one cable, since the siblings' other hops differ.

These thresholds follow from the rates and were not fitted.

## The sender of the ACKs

A record does not tell by which link its ACKs left the other host. Their path starts at the frontier of that host's switches,
the structure that already serves opaque hashes. Assuming the link on which the data arrived would be cheaper, but wrong for half of the flows.

## Addresses

Inventories with one address for each host keep `BlockAddressIndex` and its speed. The others split nested prefixes into disjoint ones, and probe a hash
table once for each prefix length. A binary search over the 400,000 ranges of a full-size fabric took 19% of the analysis.

## VXLAN between switches

A `vtep_address` only changes the address by which a host's destination class is routed. Joining inner and outer records would give exact
paths, but two switches rarely sample the same flow, and the outer source port is a vendor's hash.

## The logical interface

Elements 252 and 253 take precedence over 10 and 14. A relay has no inventory, and one that lists a bundle as one link needs element 14.
A flow record therefore carries it in the field of the TCP sequence number, which only packet samples use, so the message format keeps its version.
