# Empty, old and corrupt disks

## Problem

Raft assumes that a voter never forgets. In the design study a wiped voter helped to overwrite committed entries.
The fence must stop that, yet let a new cluster form, a whole cluster restart, and a node rejoin by itself, with no
node but the leader contacting everybody.

## Rejoining

| Option | Verdict |
| --- | --- |
| A new identity for each disk: remove, add as learner, promote | Three membership entries of N ids each, and an id that operators cannot keep. |
| Ask a majority for the term, follow at once, vote after applying a new entry (the study's other option) | N/2 connections for each node. It also has a hole, below. |
| Stay out of Raft until the *others* commit a barrier (chosen) | One request to the leader. |

The hole: B votes for X in term 5 and is wiped. It asks C, D and E, who are in term 4. C then votes for X, which
wins with B's old vote, while D, the leader of term 4, commits with E and the new B. The quorums meet only in B. A
barrier that commits without B has a quorum that meets X's in some other node, so one of the two must fail.

With two voters there is no quorum without B, but the other node then has every committed entry and admits B alone.

## Recognizing an old disk

It cannot be done locally. Asking a majority at each start, as the study proposed, is 500,000 connections when 1,000
nodes restart.

| Option | Verdict |
| --- | --- |
| A start counter that peers remember | Misses a backup of a running node. |
| A write counter | Needs a table with a value for each member in the log. |
| The node's last (term, index) | Not monotonic: truncation can lower it on a healthy disk, which would then fence itself. |
| The highest *committed* index that it had synced (chosen) | Monotonic. One bit for each member in an entry: 125 bytes at 1,000. |

The question is also turned round. A candidate wins only with a log at least as good as its voters', so it is the
best witness in its majority, and its vote request tells each voter what is known of that voter's disk. That needs no
extra connection. Asking eight peers at start adds the case of a witness that is reachable but slower than a stale
candidate.

## Torn or corrupt

Treating each bad tail as corruption would fence every node after a cluster-wide power loss, for good. Treating each
as torn would silently forget an acknowledged entry. So an empty frame, the seal, is appended after each sync: a bad
frame before a seal was synced.

The seal first had no sync of its own, on the guess that losing it *and* damaging the frame before it was too unlikely.
The simulation did both once in 4,000 seeds: a power loss dropped the seal, a flipped bit hit the last frame, the node
took it for torn, and won an election without a committed window. The seal is now synced before the acknowledgement,
for a second sync on each append.

## Founding

"A majority of the disks is blank" also describes two wiped nodes of three. So founding needs every member. The
founder records each member's random disk id, so that one that missed the announcement can tell later that it has lost
nothing; without this, a power loss during founding can leave a majority waiting for a barrier that nobody can commit.

## Readiness came too early, twice

Both were found by asking when an operator may wipe the next node. Recovery was reported before that fact was synced,
so a power loss could bring the fence back while a second disk was already gone. And a node was ready up to 3 s before
it fetched its blobs, so wiping three nodes in turn could destroy the last checkpoint with the log intact. The
simulation now wipes the next disk as soon as a node reports ready.

## Founding with a machine missing

Among 1,000 machines one is always broken, and "every member" then means never.

| Option | Verdict |
| --- | --- |
| A majority, after a delay | Two wiped nodes of three would found a second history |
| A flag for the first start | It stays in the configuration, and then disables the fence |
| Nine tenths, after 30 s, if no used disk has answered (chosen) | No change below ten members. To go wrong, 90% of the disks must be lost while all others are unreachable |

The second-lowest id coordinates if the lowest is among the missing. Both may found at once: each only declares disks
that it saw unused to be intact, for the same list of members. A late member is admitted like a wiped one.
