# feeds-5: A moved switch stayed unknown although its restarted feed sent its table

**Found** by an independent model testing route feeds.

**Symptom.** Plain lines did not state a switch that its former feed had never stated, or whose new feed sent a snapshot of another switch.

**Cause.** The fix of routes-10 required a former plain table and a sweep, and an input with snapshots sends no sweeps.

**Fix.** Such an input sends the new mark `FIRST_ROUTES`. First lines are also a table if their batch repeats the whole plain table of
another switch of that feed, which shows that the input is at its beginning.

**Equal inputs.** Without any plain table to compare, the plain lines of a restarted feed equal the changes of a resumed one. The switch
then stays unknown until a snapshot or `--full-tables`.

**Test.** `MovedTableTest`. `RouteTakeoverPropertyTest` passed 300 seeds.

**Cost.** One more kind of mark in batch format 4. Changes that happen to cover a whole table, such as a single default route, pass for one.
