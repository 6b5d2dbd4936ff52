# Stalls with a majority reachable

## A cut link between two of three sites

With the leader in the third site every analyzer stays live, while senders, tree edges and copies between the other two fail. At
most half of the analyzers could be excluded, and two thirds had to be.

| Option | Verdict |
| --- | --- |
| Let senders have three quarters excluded | Kept, for clusters without zones. Exclusions expire, so each retry stalls again, and copies still try the cut link |
| Gossip of reachability between all pairs | A million pairs at 1,000 nodes |
| Each node pings one member of each other zone (chosen) | Two connections a node. It also shows when the link is back, and tells the choice of holders |

`SiteCutTest` has nine nodes and a relay in each site that needs every owner. No message is late. With zones a window waits less
than 5 s, and without them less than 15 s. The blob tree now enters each zone once, so it needs no link between two other zones.

During the cut one site carries all load. Owners in the cut sites could keep the shards whose senders are all local; that is not built.

## A slow sender

Any advance of a watermark reset the stall timeout, so a sender at 0.3 times real time was waited for without end.

A limit on the distance to the fastest sender was rejected: after an outage all senders have a backlog, and the slower ones would lose
theirs. The wait is now added up, less the watermark's advance. That alone lets a sender that is a year behind at real time hold
the cluster there, so one that is far behind must be twice as fast. "Far" is measured against the routing watermark too, or one
clock that is ahead would expire all others. A new sender inherits the open window's wait, since one that restarts every few
seconds had a new timeout each time. The timeout fell from 25 s to 12 s, to keep the pause in publication below 20 s.

## Copies on absent holders

A new attempt kept a segment whose holder was absent, to avoid storing everything again when half of the nodes fail. The window then
committed with two copies. Now the segment keeps its intact holders, and only the missing copies are written.

## Noticed and left

The longest wait in 10,010 seeds was 55.6 s (seed 9159). A cut between two single nodes lay on a tree edge. Other faults kept starting
attempts, each of which discards the suspicions, so neither node was excluded.
