# `routes send` went on with a cluster that had lost its routes

Found by an independent model testing the clients.

## Symptom

After a restore, or a new cluster at the same addresses, a running feed sent only watermarks and changes. Flows were traced on stale routes or on none.

## Cause

A sender follows a new history and resends what is unacknowledged. That suits records, but a watermark vouches for all earlier updates.

## Fix

A feed with an acknowledged update stops at a new history, and `routes send` exits with status 1. Resending was rejected: standard input cannot be read again.

## Cost

A feed that was left running through a restore needs a supervisor, or the restart that the procedure asks for. A program that posts over HTTP is not stopped.

## Test

`SenderTest.routeFeedStopsWhenItsClusterIsReplaced`.
