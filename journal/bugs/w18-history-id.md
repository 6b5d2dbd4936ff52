# W18: a former member destroyed a restored cluster

Found by independent models testing the cluster core and the operator's tools. A machine that booted with its data from before a
restore made the restored members fence their disks, or replaced their state.

## Cause

A restore starts a new log under the same `cluster_id` and member ids. Nothing told the two logs apart, so indexes and terms of
one were compared with those of the other.

## Fix

The first entry carries a random history id, and peers check it in every frame. A check of the handshake alone would miss
connections that were opened before a node had an id.

The id is drawn in the log and not by the bootstrap coordinator, because two coordinators may found the same cluster at once. A
constant id for existing clusters would not tell two of them apart, so their first leader draws one too. Its sign marks it as
compatible with disks that have not applied it yet.

A node without an id prefers the history of its configured members, since a former leader may reach it first.

## Cost

8 bytes in each frame; log format 4 and control snapshot format 2, with readers for the earlier ones. An empty disk waits 10 s for
a leader that it knows through no configured member. Two histories that both began before this change are told apart only once
both have an id. A majority of former members still resumes its own history.

## Test

`HistoryIdTest.refusesMembersOfTheHistoryBeforeARestore`; `ReleasedDataTest` for the migration.
