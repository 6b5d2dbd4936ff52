# N2, N3, N4, N7: record content was ignored

Found by a model that built inputs from public reports and the specifications.

| Symptom | Cause | Fix |
| --- | --- | --- |
| An ACL raised a link alarm | Element 89 was skipped, so denied SYNs looked like a blackhole | Records that were not forwarded (89, 233, 133, 135, sFlow's discard format) count only as load |
| Congestion under biflows raised alarms | Reverse counters were skipped | They become a second row. Other counters make the load unknown |
| A blackhole was missed with layer 2 counters | A tagged SYN has 82 octets, and the limit for headers was 80 | A SYN may have 120, and tagged frames get 22 more as ACKs |
| Elements 396 and 397, flags in `sampled_ipv4`, and addresses behind a VN-Tag were lost silently | Not decoded | Decoded, with the other sampling methods and tags. What stays unreadable gives a warning |

**Tests.** `RecordContentTest`, `SflowDecodingTest`, `UnknownLoadTest`.

**Cost.** Message version 5, for the messages that need the new flags.
