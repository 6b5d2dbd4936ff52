# verdicts-12: two members of a bundle with CRC errors excused each other

**Found by** an independent model testing the verdicts. Both members of a bundle counted errors on 0.1% of their frames in both directions. Without slow flows
there was no event in 160 s, and both were `healthy`.

**Cause.** `ForwardedErrors` took every other port of the sending switch for a possible source, including the other member. Each member's errors thus explained
the other's.

**Fix.** A switch does not return a frame to the device that sent it, so ports that lead to the receiving switch are no source. They remain controls if the
sending switch has no counters, since forwarded errors spread over all members.

**Test.** `PortCountersTest.membersOfABundleDoNotExplainEachOthersErrors`.

**What remains.** Four or more links that form a ring, and all damage frames alike, can still explain each other. Their slow flows then decide.
