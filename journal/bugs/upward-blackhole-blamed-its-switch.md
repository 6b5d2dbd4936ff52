# upward-blackhole-blamed-its-switch: a partial blackhole lost its alarm, and a healthy spine was confirmed

**Found by** a model that followed up `blackhole:7300001135`.

**How it showed.** With CRC32 hashes and two spines in each plane, 7 of 20 partial blackholes of spine links got no alarm. The spine got a confirmed `switch` advisory instead.

**Cause.** CRC32 is linear, so only some racks' flows ascend a given spine link. The link dropped upward packets only. About one in eight of those flows also descends the link
with its other direction, and `BlockedPaths` counted these as blocked on the way down. They all led to the same racks, which looked like drops by destination.

**Fix.** Blocked paths are counted only if flows that descend the link without ascending it support the fit. If nine in ten flows cross both directions, paths are symmetric and
they are counted as before. Leaving out each flow that crosses both directions was not tried, because it would discard all evidence under symmetric paths, and half of it with two planes.

**Result.** All 20 faults get their alarm within 25 s. In 30 runs with a failing forwarding table, the confirmations and their times stayed the same, and none had an alarm.

**Test.** `regressions/polarized-partial-blackholes.yaml:810005772`.
