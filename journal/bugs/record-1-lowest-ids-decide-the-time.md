# record-1: the clocks of the three lowest ids decided the cluster's time

**Found by** an independent model testing recorded histories with wrong clocks.

**Symptom.** Of seven analyzers, the three of one zone stepped their clocks. The four correct ones then reported stale results, refused drains, and accepted a watermark 120 s ahead.

**Cause.** Every node sampled the first four live members in the order of their ids, so ids 0 to 2 were a majority of its five clocks at any size.

**Fix.** A node samples all members. Among more than 33, it samples 32 live ones at even distances in the order of zone and id, from its own position on.
One zone, or a range of ids, then has its share of the sample. Only there can a minority that coincides with a node's sample still decide that node's time.

**Cost.** Up to 32 small requests a second on each node instead of four, and as many connections. No member answers all others of a large cluster any more.

**Tests.** `TiedClocksTest.minorityOfWrongClocksDecidesTheTimeOnNoNode` failed before. `PeerClocksTest` checks the shares of up to 1,000 members.
