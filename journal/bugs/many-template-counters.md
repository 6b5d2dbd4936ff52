# Ten or more sequence counters in a stream looked like loss

**Found by** an independent model testing the [fix for loss under a counter for each template](c04-loss-with-template-counters.md), which made it worse.

**Symptom.** With 12 equally used NetFlow v9 counters and no loss, mean coverage fell from 92% to 77%, and every window was `incomplete`.

**Cause.** A stream retained the positions of eight other counters. The next message of an evicted counter looked like a gap.

**Fix.** It retains 32. With `analyze` on 32 exporters, coverage is exact with 12 and 24 counters, and within 1.5 points with 12 counters and 10% loss. Three runs with 2 to 8 counters and loss, a reboot or an outage are unchanged.

**Still open** (`many-template-counters`). Over 33 counters. The limit bounds the checkpoint, since every reordered datagram can add a position.

**Cost.** Up to 24 more positions of about 6 bytes for each stream, in the same format. Speed: not measured.

**Tests.** `SequenceVariantsTest.followsOneCounterForEachTemplate`, and the expected failure `followsMoreCountersThanAStreamRetains`.
