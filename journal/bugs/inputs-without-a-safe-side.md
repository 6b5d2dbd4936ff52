# Misstated scales, vendor counters and new racks had no safe side

| Bug | Cause | Fix |
| --- | --- | --- |
| detector E1, intervals | The doubt about a risen load ignored rises under 0.5% of the *stated* speed, which is itself in doubt | The least rise is a tenth of the fabric's mean utilization, so a common error cancels |
| detector E1, speeds | From a factor of 100, the speeds were read as Mbit/s. The flow that filled the link was then impossibly fast, and its discarded counters counted as no load | Discarded counters are an unknown size |
| A busy link under misstated speeds | It fills with less than 2.5 times its load | The factor falls to 1.5 as the link's usual load exceeds the fabric's mean |
| A vendor's counter beside element 1 | Skipped, so its traffic was zero | A value that could be further octets makes the load unknown, until `counters_verified` is set |
| A rack that falls silent in its first 10 s | It was exempt if no sampled record had its hosts, or if it had sent for under 3 s | Both count as loss among sources that never pause |

We had blamed the 0.5% for all of E1. The test still failed without it, and a trace showed that the link's load never rose at all.

## What was tried

| Option | Result |
| --- | --- |
| A factor of 1.5 for all links | Withheld the alarm for a fault during a surge in `OtherEventsTest`. In six runs of `faults` from seed 5100, it delayed 2 of 34 faults by 5 s and lost none; the chosen rule doubts less |
| Doubt about every unverified link | Not built. It withholds every alarm for mild loss or latency in a default inventory |
| Every silence in an unobserved second is loss | 13 of 208 coverage tests failed. Exporters that flush every 10 s had a coverage of 0.125 without any loss |
| Learn which vendor elements are identifiers | Not built. State in the decoder makes two relays' copies differ |

## Undecidable

Take a link of 40 Gbit/s that is listed with 400 and goes from 30 to 38 Gbit/s, and a link of 400 that gets a delay during the same rise. Inventory and records are
equal. `doctor` therefore notes `unverified_load`, and names a link to compare with other monitoring.

## Cost

Racks that really go idle after their first window lower the coverage of every second window until their next template. Exports with large
vendor-specific identifiers get advisories instead of some alarms until `counters_verified` is set.
