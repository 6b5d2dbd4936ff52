# A blocked leader was kept after a follower returned

Found by an independent model testing the replacement of leaders. The leader of three accepted no connections, and a follower was down for the first 55 s. No window was published in the 125 s after its return.

## Cause

The followers' first rejections of the leader did not overlap, and the periodic ones begin after 5 minutes.

## Fix

The leader already receives each failed probe. When they come from a majority of the voters, its `RejectionCoordinator` restarts their rejections together, with a backoff from 1 to 4 minutes.
A minority causes no request, so a leader whose only live follower cannot connect is interrupted no more often than before. A shorter period for all would have interrupted it.

## Cost

One peer message and one field. If no node accepts new connections but established ones work, each request interrupts the leader for about 15 s without an election.
After a long partition between the followers, the replacement can take 4 minutes.

## Test

`InboundFirewallTest.replacesABlockedLeaderWhenAFollowerReturns` and `replacesABlockedLeaderAfterAPartitionBetweenItsFollowers`.
