# Alarms from positive tests

## Problem

`SignaturePolicy` raised an alarm when no modelled cause explained the flows. Every kind of event that nobody had modelled
was therefore a fault, and each set of unseen kinds added false alarms and then rules.

## Decisions

- **An alarm needs four tests**: contrast, blindness, no queue and persistence. [Alarm policy](../../docs/internals/alarm-policy.md) defines
  them. None knows a kind of event. Attribution is only their trigger, and naming does not wait for them.
- **A test has three results.** *Ambiguous* means that no input can tell the fault from another event on the same link. Such a fault gets a confirmed
  advisory. A host's only link is always ambiguous, because the host can imitate any fault of it.
- **Contrast reuses the sibling comparison** of the attribution, so workers send nothing new and no link outside the candidates has state.
- **A confined fault is masked and is no control.** Otherwise several faults at one switch fail each other's contrast, and a drain cannot be verified.
  Masking only the windows in which the fault shows raised a false alarm in `short-flaps`.
- **Blindness uses only the channels that show the fault**, because the server is confounded with the direction. A flow's role and TCP state are no attributes,
  because they depend on the impairment.
- **Time in which other links shared the impairment does not count for persistence.** The ports of a switch recover one by one, and the last one
  looked like a lasting blackhole. Outages over 45 s apart are separate events.
- **The third separate event is lasting.** With the previous rule alone, a link that was slow for 10 s in every minute never got an alarm.
- **The queue test is wider than the prototype's**, which gave an alarm to 57 of 98 clear faults between switches in the calibration. It also passes impairments that no queue
  has, if all flows have them: timeouts on over 5% of single packets, the delay of over 300 MB, and a ceiling at which the load would leave 50 records.

## Rejected

Further ways to pass the queue test, on calibration runs without the causes:

| Rule | Faults gained | Bulk copies admitted |
| --- | --- | --- |
| A lossless delay with a window of 0.4 MB | 14 | 12 |
| A delay over 18 ms | 12 | 8 |
| A ceiling at which the load would leave 20 records | 9 | 6 |

Heavy loss at 20 nats instead of 40 admitted a microburst, and so did a brief delay on a port with spare capacity.

## Contribution of each test

The runs have 524 events of `held-out`, `held-out-2` and two scenarios of events between switches, from seed 6400000, with `--no-causes --record`.
No calibration used these seeds. The table counts false alarms in the replay.

| Links | Wins of a link fault | All tests | Without contrast | Without blindness | Without no queue | Without persistence |
| --- | --- | --- | --- | --- | --- | --- |
| Between switches | 289 | 1 | 1 | 1 | 68 | 9 |
| Of hosts | 496 | 0 | 26 | 0 | 0 | 0 |

The remaining alarm is a `deep_buffer_elephants` that passed for a ceiling; with the causes, these seeds raise none. Contrast overlaps with persistence, which
also reads the sibling comparison. Blindness removes nothing that the other tests leave. The causes are still needed: without them, 157 links got a
confirmed advisory. [Accuracy](../../docs/accuracy.md#alarms) has the figures with the causes.

## Left

- Confirmed advisories have no review of a repair. [Confirmed advisories that page](confirmed-advisories.md) and [Failing switches](failing-switches.md) continue this work.
- Loss on a host's only link raises no alarm. The design allows one only after a run of 100,000 events, which was not made.
- The weekly rate of false alarms is not established: it needs the 66 runs of `week`, and kinds that nobody has seen yet.
