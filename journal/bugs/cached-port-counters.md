# Cached port counters undid the correction of overstated speeds

**Found** by a model reviewing [the check of stated speeds](understated-port-speeds.md). A full link of 40 Gbit/s that is listed with 400 lost its corrected speed if the switch refreshed its counters at every second sample.

**Cause.** The sample after a refresh has the octets of several intervals. One interval above the stated speed refuted that speed for good.

**Fix.** The excess over the stated speed fills a leaky bucket, and must exceed what a cache of 30 s can hold. Two refreshes within three samples bound the cache's age further.
The refutation comes later, so it also discards the congestion that was concluded from the wrong speed. Without that, the alarm of a faulty link came after 55 s, and failed its test.

**Cost.** Version 4 of the section `port_counters`. A speed that is understated is refuted at least one sample later, unless the excess is large. Counters that are cached for over 30 s can still refute a true speed.
The test for a *reduced* speed still uses one interval, so cached counters can contradict it in some samples; that was not tested.

**Test.** `OverstatedSpeedsTest.keepsTheStatedSpeedIfTheSwitchCachesItsCounters` and `ignoresASpeedThatCachedOctetsKeepExceeding`.
