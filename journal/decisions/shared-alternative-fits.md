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

**Not done.** Comparing fewer weak candidates would change verdicts, and the comparisons cannot run in parallel while they write the flows' rates.
The limit of 8,192 comparisons is reached on such a fabric, so the weakest candidates are not compared in every window.
