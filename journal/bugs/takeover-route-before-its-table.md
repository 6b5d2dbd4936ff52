# After a restore, one route of a takeover stood for its whole table

**Symptom.** `RouteFeedPropertyTest.clusterWithNamedFeedsAgreesWithTheModel`, seed 37: for 1.5 s a switch was known with a single route,
while its feed had marked it unknown. Feeds of the whole fabric had the same defect, but none of their first 100 seeds showed it.

**Cause.** A takeover restates the compacted tables at the time of their latest line, and then the recent batches with their own times.
A recent line can be older than that, because lines may be 10 s out of order. It then took effect between the reset and the table, and a
route ends a reset. This needs a cluster whose watermark is before the tables, as after a restore.

**Fix.** Nothing that follows the tables in a takeover takes effect before them. Stated times are unchanged.
