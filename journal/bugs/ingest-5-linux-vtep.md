# ingest-5: traces from a Linux VTEP are `exact` on the wrong uplink

**Found by** an independent model testing the clients and connectors, at a712c322.

**How it showed.** With VXLAN, 31 and 32 of 60 traces had the other uplink with probability 1.0. Without it, all 60 matched the kernel. The effect on alarms was not measured.

**To reproduce.**

1. In a network namespace, create a host port and two uplinks as veth pairs. Enable forwarding, and set `fib_multipath_hash_policy=3`, `fib_multipath_hash_fields=0x37` and `fib_multipath_hash_seed=12345`.
2. Route the remote VTEP 198.51.100.2 over both uplinks. Route the remote rack's prefix through a VXLAN device from 198.51.100.1 to that VTEP.
3. Start a cluster of two racks and two opaque spines. Give both racks `linux_policy3`, that seed and their `vtep_address`. Send the output of `routes derive`.
4. Inject TCP segments from 60 source ports on the host port. Compare the uplink that carries each with `waveline trace`.

**Cause,** from reading. The kernel selects the uplink for the outer packet, but the tracer hashes the inner five-tuple. `TopologyBuilder.validateOverlay` requires `opaque` only of switches without a VTEP.
A transit switch with a `vtep_address`, such as a border leaf, probably has the same fault.

**Fix.** `UsableHashes` treats the hash of a Linux VTEP as opaque. It does the same for any VTEP on a shortest path between two other VTEPs.
Reported egress interfaces still give the uplink.

**Test.** `LinuxMultipathTest.tracesAllUplinksOfAVtep` and `BundledTracingTest.usesTheStatedHashOfAVtepOnlyIfNoTunnelCrossesIt`. The reproduction
with a kernel was not repeated.

**Cost.** A border leaf's hash is not used for its own hosts' flows either.

## refeed-3

**Found** by an independent model testing this fix. One rack switch without one of its uplinks made every VTEP's hash opaque, and a link with 10% loss got no alarm.

**Cause.** A VTEP counted as a transit switch if any neighbor was farther from the target. From that rack, the unconnected plane is farther than all other racks.

**Fix.** Only shortest paths between two VTEPs with hosts count, since no traced flow enters or leaves a tunnel elsewhere.

**Test.** `BundledTracingTest.usesTheStatedHashOfAVtepAlthoughAnotherRackLacksAnUplink`.
