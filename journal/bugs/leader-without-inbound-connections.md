# A leader that accepted no connections stopped publication

Found by an independent model checking the clients' history. With a firewall on the ports of the leader of three, no window was published in 130 s.

## Cause

Raft responses use the leader's connection, so it kept its majority. Proposals and reports need a connection to the leader.

## Fix

`ReachabilityFilter` drops the requests of a peer after two failed probes. The leader loses its majority, and gets no votes for 15 s. A probe has its own
connection, because an established one may pass the firewall and a busy one may time out. Few followers connect to their leader, so it asks all to probe when one fails.

Dropping them without a limit stopped clusters in which no other node could be elected, as an independent model testing the fix found. The attempt is now repeated every
5 minutes by the leader's clock, which makes the followers act together.

Sending proposals on the leader's connection would not suffice: blobs, segments and senders need the other direction too.

## Cost

Two peer messages, and the channel `probe` in the metrics. A follower that cannot connect to the leader is in no majority for 15 s in every 5 minutes.

## Test

`InboundFirewallTest`.
