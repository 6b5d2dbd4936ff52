# The promises of the manual, against those of d35e9d7

A model that wrote none of the product listed what the brief and the manual promise, and compared that with the list of d35e9d7, whose ids are used here.
It read the user pages and the internals on the protocol, localization, storage and export formats. A script also searched the manual for every number, key
and name of that list. Only `late_update_count` has left the pages, and the OpenAPI description still has it. This compares texts; [the runs](three-site-check.md#nine-analyzers-with-power-loss) test the behavior.

## The brief's promises, which may not change

The guarantees repeat P1 to P5, but other pages make these exceptions.

| Id | Exception | Where |
| --- | --- | --- |
| P1 | An sFlow datagram that arrives again over 10 minutes later, after a restart of its agent, can count twice | Limits, marked as having no safe side |
| P2 | Maintenance is a further input. After a step that fails even without records, digests differ from `analyze`, though not between nodes | Guarantees |
| P3 | Coverage is an estimate. It can be too high in a cluster's first 10 s | Limits |
| P4 | A `suspected_fault` advisory counts as naming. About a fifth of the clear faults get no alarm in time, and over two fifths of those on host links | Guarantees, Accuracy |
| P4 | Some faults within the wording are missed: 1% of the clear ones, and 14% of the marginal ones or more | Accuracy, Known issues |
| P4 | No naming in maintenance or on unknown routes, and only advisories while a region is down | Guarantees |
| P4 | Naming can take longer under overload and while most analyzers are throttled, and without a bound behind a backlog in Kafka | Limits, Known issues |
| P5 | A restore supersedes the lost alarms by one event with their offsets, because their links are unknown. d35e9d7 lost them without an event | API |
| B2 | **Not met.** The manual estimates tens of false alarms a week | Accuracy |
| B3 | A switch that reports no interfaces and has a wrong stated hash or route can get a sibling blamed. The alarm has a caveat and is not safe to drain | Limits |
| B7 to B9 | The figures for 40M records/s and for 1,000 machines are of earlier releases | Performance |

## Narrowed as the design allows

| Ids | Now |
| --- | --- |
| R6, R13 | One writer for each region, snapshots, and a wait of at most 45 s |
| C4, C14 | The oldest windows of a backlog are skipped, and so are windows under overload |
| S2, S3, S15, C19 | Doubtful sFlow datagrams are `expired`, and a handover can leave windows incomplete for 15 s |
| S14, E2, E4, E14 | A doubtful template, interval or speed gives undecoded data or an unknown load |
| C7, C18, A6 | `cluster init` founds a cluster, and a `PUT` needs `revision` |
| D2, D11, D15 | `suspected_fault`, `inconclusive`, and an advisory for a host that is slow on all ports |
| C16 | A zone of three or more analyzers keeps all copies of its records. `verify` of its retained windows fails after that zone's disks are lost |

## Narrowed beyond that list

The manual states each of these.

| Id | d35e9d7 | Now |
| --- | --- | --- |
| D1, D7 | Loss, latency, a blackhole, flapping and a ceiling between switches each raise an alarm, after a wait of at most 90 s | They may get only `suspected_fault`, until the evidence rules out a queue and the host |
| D8 | New port errors raise an alarm | Only input errors, and not those that a cut-through switch may have forwarded. A lower speed without slow flows needs two samples |
| D14 | `drained` when routes leave the link | 30 s later |
| C5 | No answer 6 s after the last contact with a majority | 9 s if the node is cut off together with a leader that was just paused |
| C8 | A node with a corrupt disk answers 503 | It stays ready until it reads the damaged file, which it never uses |
| C13 | A window is given up after four failed attempts | Kills from outside count only from the 32nd |
| C20 | Three analyzers carry 4M records/s, and the other sizes | Most rows are derived, and a bare majority of 32 did not carry the surge |
| S4 | A timely batch is acknowledged without its index | Only an unchanged one, among a window's first 32,768 |
| R3 | 32,000,000 route lines between watermarks | Also at most half of the heap. A next hop that is no link is refused |
| R5 | No late update is ignored | One that may repeat a forgotten withdrawal makes its route unknown |
| O20 | The package needs Linux and bash | The relay needs 64-bit Linux |

No promise was dropped without a successor. A7 (retention), R3 (several links for a host), E7 (biflows) and O3 (the restore event) became wider, and D16 says yes less often.

## New promises, and what checks them under failures

| Promise | Simulation | Checker on real processes |
| --- | --- | --- |
| A confirmed maintenance is never lost, and its links raise nothing | Two invariants, two planted bugs | `maintenance`, with requests through random nodes |
| A skipped window counts nothing, follows a backlog, and has only live senders | Load profiles, two planted bugs | `skip` with `--live`; the windows after it equal `analyze` |
| Known routes are current, a feed expires only after its wait, and faults elsewhere are still named | Three invariants, four planted bugs | The exported routes, and `P4` outside the stalled region |
| A replaced route writer commits nothing | Two planted bugs | `protocol`, with the checker's own feed |
| Grants of drains are safe together, within the budget and never lost | Three invariants, two planted bugs | `drain`, with eight concurrent requests |
| The list of counted messages survives the loss of a zone | One invariant, one planted bug | `expiry` |
| An sFlow datagram counts once in a pair of relays | `--relay-pair`, four planted bugs | `relay-pair` |
| Link states and routes are kept for seven days | One invariant, two planted bugs | **None** |
| The outcome of a drain, and the verification of a returned link | **None** | Only without failures, in the FRR fabric |
| The Kafka connector loses nothing and counts nothing twice at a takeover | **None** | **None**; it has its own test with a real broker |
| The route connector reports lost switches as unknown, and a standby takes over | **None** | **None**; it has its own tests |

Before this review the checker lacked five of these. Its senders were never live, so no window of theirs could be skipped. It could not be told of a
stalled region, partitions needed separate machines, maintenance was only requested from a healthy cluster, and it knew no drains.
