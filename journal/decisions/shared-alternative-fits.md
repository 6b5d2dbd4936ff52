# Sharing the fits of alternatives

**Problem.** With dual-homed hosts and bundles, the localizer took longer than a window, on a healthy fabric and at any size. We first blamed the
warm-up. A run of 150 s on 12,288 hosts showed that the cost grew instead: `AlternativeFits` took 5 to 13 s in each window from the sixth on.

**Cause.** The ACKs of a dual-homed host can take either switch, so weak candidates share flows with many links of the upper tiers. A window had 4,000 to 8,192
comparisons, nearly all of unselected candidates with a gain under 10 nats. Each fitted its alternative, of about 5,000 outliers, anew, and then added
and withdrew that fit on all of the alternative's flows, although a host link's comparison reads about five of them.

| Change | Time of `AlternativeFits` in windows 8 to 12 (one run, on a busy machine) |
| --- | --- |
| None | 38.2 s |
| Keep an alternative's fit until two causes are exchanged, and apply it only to the candidate's own flows | 6.7 s |
| Also test once whether a flow may cross the alternative | No gain beyond the noise; kept because it removes three of four passes |

The number of comparisons was the same in those windows, and the findings were the same in all 30.

**On a cluster.** `bench` of `full-size-redundant.yaml` for 110 s at 4M records/s, three analyzers on a quiet machine of 32 cores, three alternating runs. Before the change one run ended after 207 s and
two were stopped at 230 s; after it they took 196 to 206 s. So it helped, but windows still fell 60 s behind while only 9 cores were busy. Tracers that were rebuilt every
second, and too few workers for each owner, were corrected afterwards. These runs also reported wrong record counts, which was a fault of the benchmark: it counted a record at its own time instead of its datagram's.

**Not done.** Comparing fewer weak candidates would change verdicts, and the comparisons cannot run in parallel while they write the flows' rates.
The limit of 8,192 comparisons is reached on such a fabric, so the weakest candidates are not compared in every window.
