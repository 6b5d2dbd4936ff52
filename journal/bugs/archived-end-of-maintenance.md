# Failures of the simulation before the release

Five of the first 3,000 seeds failed at fd1d1abb. The 2,400 seeds of two commits of the same evening had all passed.

## An archived window showed the planned end of a maintenance

Seeds 675, 1835, 2194 and 2464 failed `ARCHIVE_EQUALS_PUBLISHED`. An archive page copies the periods of maintenance when it is written. If an operator ended one early
afterwards, a past view said "until" the actual end while the window was recent, and until the planned end once it was read from the archive. Link states were right.

| Option | Assessment |
| --- | --- |
| Find the last page that has the period | Up to nine more pages to decode for each period |
| Keep all periods for seven days | Their limit of 10,000 and the reuse of ids would change |
| Keep only the early ends, for eight days (chosen) | An id and two times each, in the snapshot part `maintenance`, which no release has written |

All four pass with the fix. Three were also tried, and fail again, with the planted bug `archive-keeps-planned-end`.

## The offline comparison did not expect unknown routes after a takeover

Seed 1650 failed `P2_DIGEST_EQUALS_OFFLINE`. The spines' feed was dead, and the racks' feed was 40 s ahead of it. A simulated stale writer took over the whole fabric at the routing watermark, which
took the racks' watermark back. Their feed took over again, but keeps only 10 s of batches, so the racks' routes were unknown for the first 20 s of that span.
That is the documented rule for snapshots that are dated after a region's watermark, and the span is in the routing history of every node.

The test was wrong: it accepted unknown spans only after an expiry. It now also does after a takeover that rewinds a feed by 10 s or more. Known routes must still be current,
and `unfenced-route-writer` is still caught. The first guess, an expiry that the invariant had missed, was wrong.

## Open: an analyzer buffered more than twice its limit

Of seeds 3,001 to 10,000, only 7873 failed. In the tenfold surge, while three analyzers were shedding messages, one held 201,359 bytes with a buffer of 98,304.
The invariant allows twice the buffer, and the manual states one and a half times. The cause was not examined, and the limit is unchanged.
