# duty-2: the stated detectable loss was up to 100 times too small

Found by an independent model testing operations. With flow times in whole seconds, 50 ms of server time, or 98% persistent connections, links stated 0.05%. In the first case, 2% was missed on six of six links.

**Cause.** `LossResponse` took the shortest durations for the round trip if they were 2 ms or more. With such a round trip, the Mathis bound predicts a large slowdown at the least loss.

**Fix.** The round trip within a region is at most 0.1 ms. Between regions, only the time by which flows exceed twice the local ones counts, and whole seconds show no round trip.

**Result.** In the reported runs, links state 2% to 5% with server time or persistent connections. Twice that was named on 11 of 12 links. With whole seconds they state 10% to 20%, and twice that was named on all six.

**What failed.** The last figure is too cautious, since the finder saw 5% named on five of those links, and it makes them `unknown`. Rounding the modeled timeouts to whole seconds changed none of the six figures, and was removed.

**Cost.** A fabric whose local round trip is several milliseconds states a higher figure than it can detect.

**Test.** `UnmonitoredLinksTest.statesNoLowerDetectableLossForServerTimeOrCoarseTimes`.
