# Coverage that was too high, or wrong in every second window

| Bug | Cause | Fix |
| --- | --- | --- |
| unshared-traffic-change | A silent rack's forecast fell with its peers | A floor at its volume outside surges. The floor is not learned, so it neither decays nor is multiplied when the peers recover |
| short-exporter-history | Unobserved seconds of the cycle counted as idle | `ShortHistory` counts them for a source that has never paused. The [earlier attempt](idle-after-one-window.md) hid faults because nothing ended that silence. Now a source's only stream proves it idle, and a rack without flows in the other racks' sample is exempt |
| detector C3 | A silent rack's surge needed flow sampling, TCP flags and a proof that both ends export | The rise is assumed unless earlier surges into delivering racks refute it (`SurgeResponse`). Assuming it always raised the windows beyond 2 points in six runs of `events-with-partial-data` from 18 to 49 of 576; now they are 25 |
| detector C4, many-template-counters | Counters were guessed from the numbers | Messages state their template, and `SeparateCounters` keys positions by it |
| N12 | Sources with a long gap were left out of the test of the last second, and the next window was charged with the whole gap | Any shortfall of such a source counts, and the next window gets at most what fits its own volume |
| silent-rack-beside-incast | The inputs are equal | A limit: the window is incomplete, and a fault gets an advisory |

## Loss behind counters with one message a window

Four counters, five messages a window, 200 exporters and 10% loss. Over half of a window's loss follows the counters' last messages, and by chance alone
that part varies by about 0.8 points. Errors of 40 windows, in points:

| Estimate | Lowest | Highest |
| --- | --- | --- |
| Whole gaps, twice any rise of the loss rate, and the usual tail | -5.6 or less | |
| Only a significant rise | -7.4 | +0.8 |
| Without the tail's random loss, which counted twice | -2.6 | +2.6 |
| Drawn toward the mean rate | -1.8 | +2.9 |
| Drawn toward it only if that lowers coverage (chosen) | above -3 | under +2 |

The template id at first entered the digest, so the checker's sender, which states none, disagreed with `analyze`. It is now left out of the content hash, and of the checkpoint under a shared counter.

**Cost.** 4 bytes for each IPFIX and NetFlow v9 message with data.

**Tests.** `CoverageStatusTest`, `SequenceVariantsTest`, `CounterIdsTest`, `IdleRackTest`.
