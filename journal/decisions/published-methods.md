# What we took from published localizers

## Sources

We could open the abstracts and introductions of the 007 paper (NSDI 2018) and the Flock paper (arXiv 2305.03348),
public C++ source of Flock's likelihood and of 007's vote adjustment, and a third-party Python implementation of NLOF
and NLOF:MLL. We could not open the NLOF papers or a paper on boolean tomography, so those formulas are not checked
against their authors'.

## Outlier-factor scoring (NLOF, NLOF:MLL)

Flows are clustered by throughput, a flow's outlier factor is its relative distance from its cluster's fast
exemplar, and a link's score is its share of outliers. MLL shares each outlier among its links by their weights.

- **Taken:** that throughput relative to peers is a usable signal when flow records are all there is, and the
  proportional sharing, which is one step of expectation maximization.
- **Left:** clustering by throughput alone. A slowed flow joins the slower cluster and stops being an outlier. The
  baseline therefore uses our peer groups, which only helps it. Also left is the ratio as a score: it has no sample
  size, so a quiet link with 2 slow flows of 3 outranks a spine with 3,000 of 20,000. And MLL depends on record order.

## Boolean tomography

Paths are good or bad, and the answer is a smallest set of links that covers the bad ones, found greedily.

- **Taken:** explaining away. One bad host link makes every core link behind it look bad, and removing its flows is
  what clears them.
- **Left:** booleans. A healthy fabric has bad paths through every link, and a faulty link has good ones, so both of
  its rules (cover all, and a good path clears its links) fail without counts and a noise model.

## Vote-based localization (007) and Flock

007 gives each link of a bad flow `1 / hops`, takes the top link while it has a fixed share of all votes, and removes
its flows. Flock maximizes a likelihood over good and bad flows, on both the forward and the reverse path, with a
prior cost for each link; an unknown path is a mixture over the possible ones.

- **Taken:** from 007, that counting per link is enough for a first screen and merges across machines. From Flock, good
  flows as evidence, the prior cost, the reverse path, and the mixture for opaque hashes.
- **Left:** a threshold that is a share of all votes, which one large fault raises for all others, and raw votes,
  which favor busy links. Neither method has a cause other than a bad link, so an incast or a slow host is a fault.

In the design study (66,560 hosts, 6 faults, 5 incasts; not our measurement), Flock named 6 and 007 named 4, and both
blamed all 5 incast links. Our comparison is in docs/internals/evaluation.md. In its first 15 runs, four of the five did best with a
bad flow defined as the slowest 0.3% or 0.01% of its peers, not by NLOF's outlier factor, and all five with the ACK path.
