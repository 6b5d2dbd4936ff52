# Doubt makes the load unknown

## Problem

The detector multiplied a sampling interval that seemed too low, and replaced a link's speed by its ports'. Each correction has a twin input for which
it is wrong: a lightly loaded rack, a port that understates its speed. A wrong correction hid faults, and a missing one turned congestion into alarms.
Content that the decoder did not read counted as no load at all.

## Options

| Option | Result |
| --- | --- |
| More statistics to separate the twins | Tried before with `RecordSizes` (understated-busy-rack.md). The inputs are equal |
| Unknown load from 10% of a switch's records, as for missing fields | Not built. One record in 250 is the flow that fills the link in `UnknownLoadTest` |
| Unknown load on the exporter's links only | Not built. The same flow fills the downlink of another rack |
| Unknown load everywhere for any doubt | Not built. One switch in 26,000 would withhold every queue-like alarm |
| Bound the hidden bytes, and follow long flows to both racks | Chosen |

Workers sum an upper bound on the bytes that they cannot place. It is infinite for an unknown counter or interval, and exact for a record without
addresses, so ARP frames do not matter. From a tenth of the slowest link, the switch's load is unknown for 30 s.

An interval whose load is impossible is still scaled down. Its load was already unknown, and the stated one would make distant links seem full.

## Numbers

The `exporters` suite (34 runs, 146 faults) gave identical tables before and after: 132 named, 112 by an alarm, no false alarm.
Five congested links were exported with the responses in element 232 or 23, with no interval, and with hash selection without parameters. None raised an alarm,
and `doctor` named each cause. Without an interval, all five links got a `suspected_fault` advisory, which is the price.

## Errors that nothing contradicts

With all speeds ten times too high, a full link reads 9%. Its load still rises against its own baseline, which needs no correct speed or interval, and a fault adds no load.
A rise to 2.5 times the usual load therefore makes the load unknown, unless port counters or the inventory's flags confirm the scale. Only that factor was tried.
In the `exporters` suite, it delayed the advisory of 2 of 146 faults by 5 and 10 s, and changed no alarm. It also withheld the alarms of an incast's sender and of a fault
during a surge in `OtherEventsTest`, so the usual load is now scaled by the rise in arrivals. The suite was not repeated with that narrower rule.

## Wrong guesses

- Dropping every limit on octets from the doubt flagged correct unsampled racks beside racks that sample 1 in 8 packets. Beside packet sampling, a doubt now begins only below half of the median load.
- Decoding a biflow's reverse counters is not enough. The reverse row comes from a switch after the sender's, so it is discarded as redundant. It now counts if the sender's switch exports hardly any responses itself.
- A warning for every template without addresses fired on the healthy captures of Open vSwitch and Cisco ACI, which define templates for ARP.

## Left

Traffic in a vendor's counter beside element 1 is not seen: two such rewritten datasets raised 2 and 1 false alarms. Taking every enterprise element for a counter would make the load of
most vendors' exports unknown.

With five congested links, speeds overstated 4 times gave no alarm instead of 4, and intervals understated 10 times gave none. With 1 stated for 106, 4 of 5 false alarms remain.
Lowering the least rise from 0.5% to 0.2% of the speed changed nothing. Removing it left 1; what that costs in missed faults was not measured, so it stays.
