# A new disk was ready without its fragments

Found by an independent model testing recorded histories. With erasure coding and a large loaded topology, disks that were emptied in succession lost all records.

**Cause.** Fragments were read from the members of the attempt, which a node joins only once it has decoded the topology. The one remaining source looked like an expired segment.

**Fix.** A catch-up reads from every peer that listed the segment. Repair and readers also ask the members that answer the leader.

**Cost.** None.

**Test.** `CopyRecoveryTest.fetchesFragmentsBeforeItHasLoadedTheTopology`.
