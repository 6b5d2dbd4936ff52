# A one-way cut in a bare majority paused publication

Found by an independent model testing connection faults. One of three nodes was down, and a firewall dropped the other follower's packets to the
leader's peer port. Publication paused for up to 40 s at a time.

## Cause

Requests used only connections that their sender had opened. A bare majority needs both nodes for every copy, so no window committed while the follower
had a role. It also ignored the only electable leader for 15 s in every 5 minutes.

## Fix

After a failure, `ReversibleConnection` asks the peer to open the connection, and uses whichever opens first. Every channel then works across the cut.
Faster exclusion was rejected: each exclusion ends, and proposals and catch-up need the blocked direction too.

Reversal is not tried before a failure, because slow TLS handshakes in a large cluster would be doubled. Probes stay direct, so a leader that no follower can connect to is still replaced.
At first that also happened while its two followers were cut off from each other, and elected one of them; they now keep it.

## Cost

One frame type and one handshake field. The messages in transit at the cut are lost, and each new connection across it takes 0.5 s longer.

## Test

`InboundFirewallTest.bareMajorityKeepsPublishingAcrossAOneWayCut`.
