# W40: withdrawn prefixes were never freed

Found by an independent model testing long runs.

## Symptom

With 20 new prefixes a second, a node with a 256 MiB heap ran out of memory after 19 hours of window time, and again after restarts.

## Cause

The history kept the stated time of every prefix that it had ever seen, to recognize repeats.

## Fix

Every ten minutes of routing time, if over 100,000 withdrawals are kept, those older than an hour are discarded. Each device keeps the time
of its latest discarded one, and a line for an unknown prefix up to that time is a repeat. Without that bound, a feed that starts again from the
beginning would bring old routes back until it reached their withdrawals. The check runs when a batch is added, so all replicas decide alike.
Two caches of prefixes hold a quarter as many entries.

## Cost

On such a device, a new prefix that is dated before a discarded withdrawal, and so is over an hour late, is ignored. Deciding it exactly needs every withdrawal ever made.
This is the known issue `ambiguous-route-repeat`, with the expected failure `RouteRetentionTest.lateRouteOfANewPrefixTakesEffectAfterWithdrawalsWereDiscarded`.

## Test

`RouteRetentionTest.churnDoesNotGrowTheSnapshotAndRepeatsStayWithoutEffect`.

## Other growth

The other collections of the replicated state were read for the same mistake. They are bounded by retention, or by the number of distinct links,
devices, regions and receivers that were ever named. Routes still accumulate while no window is published, because the backlog needs them.
