# Learning each exporter's behaviour

## Problem

Of 59 conditions taken from public bug reports and specifications, 20 failed on 236a423. The detector assumed that every switch
meters at ingress and follows its protocol, and it learned one active timeout for the whole fabric.

Two runs of `tiny`, seed 1, were rewritten record by record. One has three racks congested by long flows and no fault; the other has
5% loss on one uplink, and long flows elsewhere.

| Rewritten to | 236a423 | Now |
| --- | --- | --- |
| Half of the switches meter at egress | 1 false alarm | 0 |
| Direction by address order | 1 false alarm | 0 |
| 0.3% impossible counters on half of the switches | 3 false alarms | 0 |
| First start time in every slice | Fault named after 100 s | 15 s, as without the change |

## Where the knowledge lives

A relay could keep a flow cache and repair slices exactly. That costs a lookup for each record, is lost at a restart, and does not help
senders of normalized messages. So the decoder repairs only what depends on templates. Everything else is counted by the workers,
learned in the checkpoint, and sent back as a correction of a few bytes for each unusual switch. No correction needs a second pass
over a window, or an order of its messages.

## Decisions

**Direction.** Options: a sketch of flow hashes for each switch; a bitmap of source hosts; plain counts. Independent packet
samplers at ingress and egress rarely select the same flow, so the sketch would miss the doubled load. The bitmap fails on sparse
exporters for the same reason. Neither was built. Counts by address order and by whether the source is attached separate all four
known behaviours. They are wrong by up to a factor of 2 if only some line cards meter twice.

**Slices.** Durations cannot tell a repeated start from a long timeout. Two sampled long records for each switch and window
can: the longest, and the one with the highest hash. The gap between two slices is a multiple of the timeout only once a third
shows that the second was not the last, which took 5 windows on flows that were already old. A provisional value at the second slice
brought that to 3.

**Timeouts.** A long flow from any switch can fill any downlink, so a strict rule would let one switch delay every alarm. A link
takes the upper quartile of the switches below it and of the fabric. For congestion far from a slow switch, see hidden-load.md.

**Impossible counters.** The first limit, 4 times the fastest host link with 250 ms allowed for a duration of 0, let 2^32 octets
through and left one false alarm. Twice the host speed failed three tests whose long flows fill an uplink faster than the host link,
or whose counters are all inflated; switches that scale their own counters look the same. The limit now uses the fastest rack link,
trusts a duration of 0 only in a message with finer durations, and yields if 5% of a switch's records exceed it.

**Intervals.** A busy rack may really have ten times the interval, so an interval is lowered only if the load is impossible too.
A window in which that is first seen is not learned into the baselines.

**Sequence numbers.** Workers count the adjacent messages that fit each of four rules, and send runs with their end messages, so
the localizer can apply the rule that it has learned. One port of an alternating NetFlow v9 stream has steps of 2, which matched
messages of 2 records by chance and gave a coverage of 0.974 without loss; workers now join NetFlow v9 runs only by message count.

**Dropped sFlow samples.** Counted in full, one rate-limited switch could make every window incomplete. Not counted, a fabric that
drops half would look complete. They count in full for the switch's own links, and up to its delivered samples for the window.

**Whole-second clocks**, not among the reported conditions. With 10% of such switches, 12 calibration runs named 53 of 58 faults with
4 false alarms. With peer groups of their own: 57 and 1, as without such switches.

## Variants beyond the reported conditions

One run of `tiny` with five congested rack links and two faults was rewritten in 86 ways, and two more runs, one of them packet-sampled,
in 28. These went wrong:

| Rewritten to | Before | Change |
| --- | --- | --- |
| Direction by port order | 2 false alarms; 5 with packet sampling | Egress records are repetitions only if both directions have the same maximum flow hash. This also covers a switch that meters both directions of its uplinks, whose ingress ACKs were taken for the originals of its data |
| One sequence counter for two domains | Coverage 0.50 | Domains are joined if their numbers fill each other's gaps |
| Numbers that count bytes | Coverage 0.02 | A stream that has never fitted a rule is reported, and only its small gaps count |
| 0.3% of the starts at the epoch or 2^32 ms early | Taken for a 90 s timeout; one fault missed | Such a duration is no slice |
| Times an hour ahead; Unix time in elements 154 to 157 | One or both faults missed, and `doctor` blamed the hash | Load only, with `flow_times`; converted |
| No protocol element | 1 false alarm, from wrong paths | No counters, and `missing_fields` |
| No octets or no times | `doctor` named no switch | `missing_fields` |
| 0.3% of the intervals at 2^32 - 1 | 2 false alarms | Discarded |
| Counters multiplied by the interval on half of the switches | 1 false alarm; 5 with packet sampling, where the rates are possible | Recognized by divisibility and overload, and divided |
| The same on all switches, with packet sampling | No alarm, and no baselines | A window with overstated load is learned into nothing. Before, only link baselines skipped it |
| Interval 1 for half of the switches; a tenth of it for a quarter | 2 and 1 false alarms | The reference is the median of the sampling racks, and the limit is 1/8 |
| All intervals 1,000 times too high; speeds in bit/s | 5 false alarms each | Corrected |

A record older than 2 minutes used to be untraceable until its switch had repeated a start time, which takes three windows. It is
now cut to its last 2 minutes and counts as load.

On the full fabric without any export problem, `doctor` listed about 20 links as `stopped_records` and 43 to 117 as `overloaded_links`.
The first was a Poisson tail of 5e-5 times 624,000 directions, and the least mean now grows with the fabric. The second was single sampled long flows.
On small fabrics `stopped_records` came from flows that cross a masked link and so have no score.

## Mixed vendors

`waveline evaluate one-vendor mixed-vendors --first-seed 1000000 --seeds 60 --no-oracle` at 9f24688. Both cases have the same
fabrics, traffic and 279 faults.

| Case | Named by an alarm | False alarms | Worst coverage error |
| --- | --- | --- | --- |
| `one-vendor` | 248 (88.9%) | 0 | 0.14 points |
| `mixed-vendors` | 246 (88.2%) | 0 | 0.72 points |

At b9e25a8 the same pairs gave 247 and 247 by an alarm, 267 and 265 with advisories, 1 and 0 false alarms, and a worst error of 0.8 points.
50 calibration pairs at cb6bd54 gave 205 and 202 of 250.

At 0ee8269, before attribution replaced the gate, 60 other pairs gave 264 and 263 of 269, one false alarm each, and 1.5 points.

## Decoding speed

`DecodeBenchmark` on an otherwise idle AMD EPYC machine, three alternating runs; ns per record through normalization, median and range.

| Input | 236a423 | d8009ec |
| --- | --- | --- |
| IPFIX, 22 records | 52.5 (50.8 to 62.3) | 52.0 (51.8 to 52.3) |
| IPFIX, 3 records | 97.9 (96.7 to 102.6) | 110.4 (108.7 to 111.4) |
| NetFlow v9, 22 records | 51.3 (50.0 to 51.8) | 52.7 (51.0 to 54.4) |
| sFlow, 6 samples | 112.6 (110.7 to 116.3) | 114.8 (107.2 to 122.4) |

The aim was no slowdown, and small IPFIX datagrams miss it: by 13% here, and by 4%, 13% and 0% in three earlier comparisons. The
cause was not found. `readDataSet` and `FlowMessageWriter.finish` have both grown past the JIT compiler's limit for inlining.

| Change | Effect against 236a423 |
| --- | --- |
| A NetFlow v9 stream with one port is tracked at 1 message in 31 | 11% slower before, 10% after |
| Its stream key is hashed only if some stream has several ports, and the session's slot is loaded before the payload hash | 3% slower; not measured apart |
| One length check for the fixed fields of an sFlow sample | 6% slower before, 0 to 2% after |
| A branch around the width updates of rare fields | No gain; removed |

Then `readDataSet` and `finish` were split, the used bits became fields instead of an array, and the prefetch took the slot's value too.
They were measured only together, twice with three alternating runs; medians of 236a423 and of the change:

| Input | 610aa60 | fa0e04e |
| --- | --- | --- |
| IPFIX, 22 records | 57.4, 52.0 | Not run |
| IPFIX, 3 records | 102.0, 102.4 | 106.5, 113.1 |
| NetFlow v9, 22 records | 50.4, 52.0 | 50.5, 55.1 |
| sFlow, 6 samples | 115.6, 113.3 | 118.7, 115.4 |

Runs of one build differ by 10% and more. A later comparison showed sFlow 12% slower in all four runs. Writing the three rare fields of a row
with one store, and reading a structure's type and length together, removed that.

A more precise method loads both jars into one JVM and alternates 25 passes of `DecodeBenchmark`. The median ratio to 236a423, in each of four JVMs:

| Input | Ratios |
| --- | --- |
| IPFIX, 22 records | 0.98, 0.98, 1.00, 1.04 |
| IPFIX, 3 records | 0.99, 1.02, 1.03, 1.08 |
| NetFlow v9, 22 records | 0.99, 1.00, 1.00, 1.01 |
| sFlow, 6 samples | 0.91, 0.94, 0.98, 1.63 |

Three alternating runs at b9e25a8 on an idle machine gave medians of 51.0, 103.9, 53.3 and 104.2 ns for these inputs, against 50.7, 98.9, 49.3 and 121.0.
The first three are within the range of 236a423. Paired ratios at that commit were 0.99, 1.02, 1.01 and 0.93.

The 1.63 was not explained, and seven other JVMs did not repeat it. Staging the rare fields only when a row has one gained nothing, and was removed.
The cache miss in the session table is 10 to 20% of the time in both builds.

## Left

- Constant sequence numbers: see hidden-load.md.
- False alarms remain, without a `doctor` finding, if all speeds are 10 times too high or all intervals are entered as 1 (5 of 5 congested
  links), or one switch's interval is a fifth of the truth. The records are those of a quiet fabric or rack.
- A timeout of minutes is known only once a record that long has arrived. Congestion before that raised 1 and 2 false alarms.
- Total counters in the delta elements overstate the load, which hid one of two faults. `doctor` does not name it.
- A switch that meters twice without element 61 doubles its load, which delayed or hid one of two faults.
- Exchanged start and end times, or an end that is the export time, hid one or both faults without a `doctor` finding.
- NetFlow v9 numbers that count sets, with a template in every second, gave a coverage of 0.81.
- One sequence counter for each template lowered coverage by 2.7 points on average, and by 50 in one window, when the counters were close together.
- IPFIX from a changing source port waits for its templates, as RFC 7011 requires.
- Two processes with one source id behind a proxy that changes ports are not separated.
- A second NetFlow v9 process whose numbers are up to 4,096 ahead of the first, and whose template has not arrived, is decoded with
  the first one's template until that one sends again.
- An interval that two domains once disagreed on stays unknown for the other domains until the saved templates are deleted.
- In a capture of one IPFIX socket's copies to two collector ports, either copy may count, so its digests can differ from those of
  two live relays.
- The cost of normalization and of the exporter counts in the workers was not measured by itself.
- Intervals are checked only for switches with hosts, and need three of them.
- An active timeout below 5 s with a repeated start is measured as up to 5 s.
