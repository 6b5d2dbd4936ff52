# W22: overlapping backups corrupted the file

Found by an independent model testing the operator's tools. The later run printed "Saved", and the earlier one went on writing
into the renamed file.

## Cause

Both opened `FILE.partial`.

## Fix

Each run writes a file with a random name, renames it and syncs the directory. A lock was rejected: one hung run would block all
later backups.

## Cost

A run that gets SIGKILL leaves its partial file. The run that finishes last wins, even if it began first.

## Test

`OnCallCommandsTest.inspectsAndSupersedesAnAlarm` restores from the result of two overlapping runs.
