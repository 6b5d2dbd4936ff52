# W34: routes of a backup outlived the full tables

Found by an independent model testing backup and restore.

## Symptom

More specific routes that were withdrawn after the backup stayed in force after the restore, and a healthy link got the alarm.

## Cause

A line replaces one prefix, and full tables have no line for a prefix that no longer exists.

## Fix

A restore logs an entry that marks every route as restored and forgets its stated time. A line that repeats a restored route
shows that the feed sends full tables. From then on, the first batch that names a device withdraws the restored routes that it omits.
A table that spans several batches ends up right, because any line replaces such a withdrawal.

Rejected:

- Withdrawing everything at the restore ends all open alarms as drained, and leaves spooled windows without routes.
- Taking any first batch for a table empties the tables under a feed that sends only the changes since the backup.

## Cost

The restore command has one more field, and logged ones without it keep their effect. change-taken-for-table.md narrows the recognition of tables.

## Test

`RouteRetentionTest.fullTablesWithdrawTheRestoredRoutesThatTheyOmit` and the two tests after it.
