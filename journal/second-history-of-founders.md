# The founders of a grown cluster founded a second history

Found by an independent model checking the clients' history. Three founders of seven members got empty disks and started while
they were cut off. They answered 200 without any window, also after the cut.

## Cause

Their configuration listed only themselves, so they saw what the nodes of a new cluster see.

## Fix

Partly fixed. The [history id](w18-history-id.md) keeps the two apart. A leader's handshake lists its members, and a node exits if
they include all of its own, unless its history was restored. The manual now says to update every node's file.

During the cut the founders have no information that differs from a first start. Only an explicit command for founding would close
that, and it would change how every cluster is started.

## Cost

A cluster that is founded again on some of its members, under the same `cluster_id`, stops if a former majority returns. The
runbook asks for a new `cluster_id`.

## Test

`HistoryIdTest.detectsSecondHistoryOfFoundersOnContact`. `foundsNoSecondHistoryWithAnOutdatedConfiguration` is expected to fail.
