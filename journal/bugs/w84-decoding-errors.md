# W84: a template without an end time passed `doctor`, and six smaller decoding errors

**Found by** an independent model that built exports from specifications and public bug reports. Without an end time, 5% loss raised no alarm.

**Causes and fixes.**

| Input | Before | Now |
| --- | --- | --- |
| Only a start or an end, without a duration | Duration 0, taken as measured | Unknown times, which `missing_fields` reports |
| An interval whose scope is no longer announced | Overrode the present one permanently | Expires after an hour in which only others were announced. An exporter that announces nothing keeps its intervals |
| A NetFlow v9 template without a refresh | Decoded permanently | Expires after a day, as RFC 3954 requires. Expiring IPFIX templates too, which is optional, lost the records of a vendor capture |
| TCP and UDP port elements in one template | UDP records had ports 0 | The UDP elements replace zeros |
| sFlow `drops` rising from 0 | Taken as the baseline | Counted. The sample pool tells a reordered 0 from a restart |
| XDR padding outside a structure's length | Malformed | Skipped |
| Sampled header of protocol 13 | No addresses | Read behind the MPLS labels |

**Cost.** Table lookups for every sFlow sample, and after a day for every NetFlow v9 data set; their time was not measured. A NetFlow v9 exporter that sends
its templates only once, against the documented requirement, is no longer decoded after a day.

**Test.** The last tests of `TemplateDecodingTest` and `SflowDecodingTest`, one for each row.
