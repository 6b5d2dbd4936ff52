# Reported limits of inputs, states and credentials

An independent model listed these after reading the journal and the manual.

## Intended

| Id | Behaviour | Why it stays |
| --- | --- | --- |
| detector E3 | An active timeout of minutes is unknown until such a record arrives, and congestion before that can alarm | The manual requires 10 s. Until then the switch sends exactly what a conforming one without long flows sends. Afterwards `doctor` fails with `active_timeouts` |
| detector E7 | IPFIX from a new source port waits for its templates | A template belongs to its transport session. Borrowing one causes E6. The data is not misread, and lowers coverage |
| detector E10 | A capture of copies to two ports can give other digests than two live relays | The two see different inputs: one relay never has both collector ports |
| detector E10 | Reverse biflow counters and some size elements are unused | A warning names the element and the exporter |
| detector E10 | NetFlow v9 times can be 1 s early | Its header has whole seconds. Durations are exact |
| detector E10 | The vendor examples have not run on hardware | None is available, and the manual says so |
| detector H5 | A host that goes idle for good stays in `stopped_records` | That is true, and its link cannot alarm. A port that is no longer metered gives the same records, so a timeout would hide it |
| detector H5 | `link_sets` uses one window, and the lower switch's hash | The status describes one window, and the cause is defined for the upward direction |
| detector H5 | A host that is slow on all ports is listed as a slow service | In `TestFabric`, with factors of 3 and 10 and three mixes of ports, that happened in 1 of 48 windows, where one port had 95% of the flows. The host is `suspect` either way, and the reason says to check the host too |
| cluster 32 | Nodes share one certificate without a host name or revocation | It names a right. Every node may already vote and holds all data, so one key for each would not limit a leak. The manual has the procedure for replacing them |
| cluster 32 | A loopback node lets local users write; a relay's `http_listen` has no TLS | Both are stated. The first ends with `credentials`; the second is off by default and serves counters |
| cluster 32 | The read token can take a backup | A backup changes nothing. It has the replicated state, which holds no credentials and names receivers without their URLs |
| cluster 34 | `supersede` mutes a faulty link for up to a week | The operator chooses the time. Since W72 the link stays `suspect`, unmonitored and impaired for drain advice. The later alarm has the first evidence and is never safe to drain |

## Open, each with an expected-failure test

| Id | Behaviour | State |
| --- | --- | --- |
| cluster 36 | Reversed next hops on a switch that reports no interface put the alarm on a sibling, and `doctor` only notes the risk | The records equal those of a fault on that sibling; see wrong-inputs.md |
