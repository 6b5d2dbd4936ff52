# Evidence under unknown routes

**Problem.** A flow that needs unknown routes is ambiguous, which the detector had met only for a few seconds around a route change. It took such
flows for records that did not stall and for absent load. `UnknownRoutesTest` showed three wrong answers:

| Situation | Wrong answer | Now |
| --- | --- | --- |
| The known end of an alarmed link withdraws its route | `drained`, although the unknown end may still use it | The alarm stays until the routes are known |
| The ACK paths of a blackholed link's flows are unknown | `recovered` | A link that has lost three quarters of its usual share of scored records shows no recovery |
| Five bulk flows from a rack with unknown routes can fill a downlink | An alarm for latency, at a counted load of 0.07% | The link's load is unknown |

## Untraced load

| Option | Result |
| --- | --- |
| The load of every core link is unknown while any switch is | Rejected on paper: with 1% of the switches unknown, no queue-like fault would ever get an alarm |
| Twice an even share of the racks' untraced bytes | Missed the five bulk flows: the bound was 50% where 100% was possible. A larger factor would hit busy links that hide only small flows |
| An even share plus four standard deviations of hashing, from the sum of the flows' squared loads | Chosen. Small flows give about the mean, and a few large ones about their total |

Flows that are untraceable for lack of a route still count on their host links. That was not extended to unknown routes: a host whose peers are
behind the unknown switch would be blamed for a fault there. The price is that a fault on a link of such a switch is named only by port counters,
or on a host link by flows within the rack.

With a trace stride above 1, all outliers of such paths are discarded but only one in *stride* of the other records. The fabric's rates now
subtract an estimate of the rest. At 4.2M records a window, with a region or a quarter of the spines unknown, both faults elsewhere had their alarms
after 5 and 15 s, and nothing else was raised.

## Measured

Offline, before the alarm policy had waits. Faults elsewhere that hurt at least 150 flows:

| Workload | Routes | Alarms | Named | False alarms | False advisories | Alarms ended early |
| --- | --- | --- | --- | --- | --- | --- |
| 18 seeds of `cloud`, 2 of 192 switches for 240 s, with faults behind them, elephants beside them and incasts | Known | 85 of 86 | 86 | 0 | 0 | 0 |
| | Unknown, before this change | 84 | 86 | 0 | 0 | 1 |
| | Unknown | 84 | 86 | 0 | 1 | 0 |
| 12 seeds, one region of three, which keeps exporting | Known | 68 of 69 | 69 | 0 | 0 | 0 |
| | Unknown | 68 | 69 | 0 | 0 | 0 |

The false advisory was `host_or_link` on a host link during a rack incast elsewhere. Its cause was not found.

On 24 further seeds of the first workload, unknown routes gave 117 alarms and 126 namings for 127 faults, against 120 and 127 with known routes. Neither had
a false alarm. They had 2 and 3 false `host_or_link` advisories, so those occur with known routes too.

**Wrong at first.** The correction of the fabric's rates also applied to the ambiguous flows of ordinary route changes. That seemed harmless, but it delayed
the naming of one fault of `uniform-bulk.yaml` from 49 to 84 s, and before the alarm policy it lost that fault. It now applies only under maintenance or unknown routes.

## Advisories from bulk flows

48 runs had 7 false advisories with unknown routes and 4 with known ones, which we took for untraced load that counts as zero. A difference that large has a
chance of 27% without any effect, so we looked for the effect where it would be strong: 12 seeds of `cloud` without faults, with 20 bulk copies, elephants or incasts
each, and 4 or 7 of about 64 switches unknown. The same captures gave 17 advisories with known routes and 11 with unknown ones. Every link in those 11 was also in one
of the 17. `UnknownRoutesTest.untracedFlowsThatFillALinkRaiseNoAdvisory` passed without a change. So the advisories come with the bulk flows, and we found none that
unknown routes add. The original 48 runs were not repeated.
