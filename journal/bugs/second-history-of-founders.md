# The founders of a grown cluster founded a second history

Found by an independent model checking the clients' history. Three founders of seven members got empty disks and started while
they were cut off. They answered 200 without any window, also after the cut.

## Cause

Their configuration listed only themselves, so they saw what the nodes of a new cluster see.

## Fix

Partly fixed. The [history id](w18-history-id.md) keeps the two apart. A leader's handshake lists its members, and a node exits if
they include all of its own, unless its history was restored. The manual now says to update every node's file.

The rest (cluster 8) has no fix while a cluster founds itself. Take three nodes with empty disks that list only each other, and hear from nobody else:

1. They are a new cluster, and must become ready without further input.
2. They are the wiped founders of a larger cluster behind a cut, and must wait.

Files, configuration and messages are equal in both, for as long as the cut lasts. A delay would cover only shorter cuts. An explicit command for founding would
tell them apart, but every documented first start would then hang until somebody ran it.

## Cost

A cluster that is founded again on some of its members, under the same `cluster_id`, stops if a former majority returns. The
runbook asks for a new `cluster_id`.

## Test

`HistoryIdTest.detectsSecondHistoryOfFoundersOnContact`. `foundsNoSecondHistoryWithAnOutdatedConfiguration` is expected to fail.
