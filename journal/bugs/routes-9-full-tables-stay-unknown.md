# routes-9: With `--full-tables`, a takeover made all routes unknown for good

**Found** by an independent model testing route feeds.

**Symptom.** Two feeds began with an `unknown` line for the region and then sent plain tables. After the standby's takeover, no route was known.

**Cause.** The takeover repeated the region's mark, and only a snapshot ends one. `--full-tables` was a reset and a sweep, not a snapshot.

**Fix.** `FullTableMarker` turns each switch's first lines into a real snapshot, which takes effect with the latest of them.

**Test.** `TakeoverTest` and `RouteTakeoverPropertyTest`.

**Cost.** Changes before the first watermark take effect together with the table, instead of at their own times.
