# Stalled flows: a blocked link, or the host

2027-01-08. The design is in [attribution.md](../../docs/internals/attribution.md).

## The problem

Twelve kinds of events that the detector was not designed for raised 298 false alarms in 1,528 events, and 20 of 90 clear
flapping faults on host links were missed in a mix of workloads. The principle that a misfit loses had failed in three ways:

- The unknown cause spreads its probability over four decades, so any *sharp* harm fits some fault better. An idle timeout of 3 s on
  new connections was read as a handshake that resumed after two retransmissions.
- Filters had priors of -17 nats or none at all, because otherwise partial blackholes and flapping lost to them. The priors stood in
  for evidence that nobody had collected.
- The likelihood covers only flows that exist. The main sign of flapping is the flows that do not.

## Method

Each suspect's sample was recorded with its true cause, and attribution was replayed alone, at about 30 ms for each window. The
samples are of 34 runs with dense events, 30 runs with 27 faults each, 17 datasets of an independent generator and 8 of the lab, all on
calibration seeds. Other changes to the detector landed in between, so only figures in one row are paired.

## Each change, and its gain

"Only objection" counts the healthy links, of about 1,500 pairs of a suspect and an event, on which no other cause was left in some window.

| Change | Gain |
| --- | --- |
| `Recurrence`: gaps with stalls and without successes | Clear flapping on host links from 55 to 90 of 90 named, and from 33 to 85 within 30 s; marginal from 10 to 27 of 32. Alarms on repeated pauses rose from 4 to 9 of 19. Before the new causes, 70 and 53 were named, with 10 such alarms |
| `AddressFilter`: outcomes that follow racks, peers or ports | Only objection on 52 links |
| `ConnectionFilter`: a random drop accepts retransmissions, and a hash does not | 13 |
| `ConnectionOverhead`: one wait in each new connection | 9. Estimating the share of new connections by service removed 6 more alarms in 24 runs, at no cost on 131 faults |
| `FailingServers`, on core links | 6, and the alarms on uplinks of powered-off racks in three independent datasets. It delayed 18 of about 250 core faults, most by one window |
| `PausingProcess` | 5 |
| `NetworkStack` | 2. Before the model of queues changed, receive queues and slow new hosts raised 6 alarms in 20 runs |
| `SelectiveHarm`: the fault's own harm on one class of connections | None now; two idle timeouts when it was added. It stays for kinds that nobody has listed |
| Mostly idle connections leave a host link's sample | On pooled traffic, clear faults from 27 to 30 of 36, marginal ones from 30 to 42 of 69 (a first form of the rule). No change on other traffic |
| Rare records without a SYN are ranked among new connections | In one independent dataset, two core blackholes that were never listed got an alarm |
| A score is cut to 10 after 30 quiet seconds | Not measured: `events-with-partial-data:100281` had stopped failing by then |

## Result

Commit 2c96f2c, seeds from 9,100,000 on. 16 runs of the former `unseen-kinds` case had 1,686 events, 1,170 of them of the twelve
kinds, and raised 12 false alarms. Before, 23 runs with 2,298 events raised 309. This no longer measures how the detector generalizes.

| False alarms | What they were |
| --- | --- |
| 4 | Parallel links between regions in one run, with a varying delay of about 1 ms. The cause was not found |
| 2 | Rack uplinks in one run, whose best fit is hardly a harm |
| 2, 2 | `dependency_outage` and `idle_timeout_change` on host links; three of the four fits have waits above 4 s, where durations are censored |
| 1, 1 | `socket_memory_pressure`, `bulk_copy` |

The first six have under 0.1 nats for each flow. On a core link, any fit above zero still rules the unknown cause out.

In 20 runs of `blackhole`, `flapping`, `faults-on-pools` and `faults-among-operations`, all 65 clear blackholes and flapping faults were
named, 64 within 30 s. Of all kinds, 92 of 93 clear and 19 of 27 marginal faults were named, with no false alarm.

## Failures

- **Gaps tested by their time alone.** Healthy flows are sampled one in eight in a sample's first window, and stalled flows are
  exported late, so steady harms showed false gaps. A gap must also stand out in its number of flows.
- **Gaps as evidence by themselves.** One-packet records toward a crashed host split its silence, and an alarm rested on no flow at all.
- **A grouped model that did not contain the ungrouped one.** When all attempts failed, it lost 0.03 nats a flow, and scans raised 11
  alarms in 69,006 events.
- **Counting a host's own stalled flows toward its one free interruption** removed most of the sample under heavy loss and partial
  blackholes. It now needs stalls of 900 ms, weighs the sampling, and ends at 30 s.
- **A constant wait on any share of new connections** beat plain loss, whose timeouts are such a wait.
- **No alarm for any delay below 0.45 ms** lost two faults of 53. The fit per flow separates them: 0.16 nats or more for faults with
  millisecond timestamps, and up to 0.13 for slow hosts. The constant was chosen from these runs.
- **Doubling the demand below which a silent host counts as drained** cost the advisory of three blackholes, and was undone.
- **A wrong guess:** `idle_timeout_change` is a proxy on the host, not an exporter. A switch that lengthens all its records already
  raises no alarm (`ExportChangeTest`), so no cause with an exporter as its scope was added.

## Left

- Repeated pauses of a whole host have the records of flapping. One difference is unused: a host behind a dead link retries its own
  connections afterward, and a paused one never began them. It is estimated at 3 nats for each outage.
- A small receive window is a ceiling that falls with distance, like loss, and sometimes raises an alarm.
- Without TCP flags, a firewall that lost its state can look like loss. Two events on one host can still fit a fault best.
- RSTs are not traced, so a closed port counts as unanswered.
- A blackhole that shows only as retransmitted data in one role, or as a trickle, is taken for the host.
- A partial blackhole on a host link takes about 20 s, since its first stalls look like one pause. Placing an unanswered attempt at its
  last retransmission might save 5 s; it was not tried.
- A host that is faulty from its first minute learns the fault as its baseline.
- Loss on idle connections leaves no sign in their durations. On host links it is found only through the other flows.
