# relay-8: IPFIX that lost every second datagram from its start had coverage 1.0

Found by an independent model testing the relay.

**Symptom.** With 4 of 16 switches affected, 63 of 66 windows were complete at a true 0.875.

**Cause.** Without two consecutive messages, chance matches selected another rule of numbering. Its negative gaps were summed as unsigned, so the gaps looked
too large to be loss.

**Fix.** A rule is rejected in a window in which its runs overlap and those of the protocol's rule do not. Gaps are summed with their sign, and a window of one
run uses its leading gap.

The signed sum alone fixed IPFIX. The property test then found the same mistake in NetFlow v9, where a step of 2 equals the size of a quarter of the small
messages: 7 of 400 scenarios. It also found a stream that lost 90% at random from its start, whose mean gap exceeded the limit
of 8 messages; the limit is now 24.

**Test.** `TrueCoverageTest`, with `ALTERNATE`.

**Cost.** None measured.
