# A switch that returned to the inventory had its former derived routes

Found by an independent model testing the clients.

## Symptom

A rack was removed and added again, each time with `routes derive --replace`. A longer prefix from before its removal was in force, and its flows were traced over the wrong uplink.

## Cause

`--replace` skipped devices outside the new topology, and the next `--replace` no longer knew them.

## Fix

Their routes are withdrawn too. A reader with a topology skips withdrawals for unknown devices before the first route, so the output still passes `routes check`.

## Cost

`routes send` warns of the removed devices.

## Test

`RouteDerivationTest.datedTablesReplaceThePreviousFeedOfARunningHistory`.
