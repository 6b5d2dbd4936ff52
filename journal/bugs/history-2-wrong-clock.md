# history-2: one wrong clock blocked every drain

Found by an independent model testing recorded histories.

With the localizer's clock 60 s ahead, each request timed out at once. With it 15 minutes behind, each grant had already expired.

**Cause.** Requests bore the median of the analyzers' clocks, and commits the localizer's own.

**Fix.** Windows and gaps are committed with the median too, so `published_ms` is the cluster's time.

**Test.** `DrainClockTest`.
