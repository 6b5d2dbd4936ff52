# routes-10: One change made a moved switch's stale table known

**Found** by an independent model testing route feeds.

**Symptom.** A switch moved to another feed, which then printed one change. The former feed's table counted as known again.

**Cause.** Any route of the new feed counted as the whole table.

**Fix.** A table is a snapshot, or plain lines of one batch that replace every route in force. Of a numbering writer, they must also be the
switch's first lines, and the former table a plain one: at seed 162 of the property test, a resumed feed's changes covered a table that nobody had stated.
The property test found a second way: a switch that moved back before the other feed had stated it was known at once.

**Rejected.** Accepting only snapshots would leave the plain feeds of earlier manuals unknown for good.

**Test.** `RouteFeedMoveTest.oneChangeOfTheTargetFeedDoesNotConfirmTheFormerTable` and `RouteTakeoverPropertyTest`.

**Cost.** Logged batches keep the former rule, so new ones carry the version 4 after their columns, and the history has one more flag. The
previous release reads both. Plain tables that omit a former route need `--full-tables`.
