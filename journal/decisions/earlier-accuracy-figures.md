# Accuracy figures of earlier versions

The manual has only figures of the present detector. These were measured before it, and explain some of its design. Commit b9e25a8 had no alarm policy:
it raised an alarm wherever Waveline now publishes either an alarm or a `suspected_fault` advisory.

## The first alarm policy, 6681ea2d

It named 334 of 336 clear faults, and raised an alarm for 225 of 245 between switches and for 52 of 91 on host links. It had 3 false alarms in 20,688 events, or 50 a week (10 to 190).
[Evidence against a full queue](evidence-against-a-full-queue.md) and [a clipped load](../bugs/clipped-record-load.md) have their causes.

## Other exporters

| Export | Clear named | p50, s | Marginal named |
| --- | --- | --- | --- |
| `all-opaque` | 36/37 (97.3%) | 20.8 | 4/4 (100.0%) |
| `mixed-vendors` | 41/43 (95.3%) | 14.5 | 4/5 (80.0%) |
| `netflow5` | 39/40 (97.5%) | 14.4 | 5/5 (100.0%) |
| `netflow9` | 39/39 (100.0%) | 11.6 | 3/6 (50.0%) |
| `one-vendor` | 41/43 (95.3%) | 14.5 | 4/5 (80.0%) |
| `opaque-every-hop` | 35/35 (100.0%) | 16.2 | 8/8 (100.0%) |
| `packet-1024` | 17/17 (100.0%) | 17.4 | 6/6 (100.0%) |
| `packet-16384` | 11/11 (100.0%) | 18.9 | 5/6 (83.3%) |
| `packet-4096` | 16/17 (94.1%) | 15.9 | 1/4 (25.0%) |
| `second-timestamps` | 28/28 (100.0%) | 15.1 | 5/11 (45.5%) |
| `sflow` | 7/14 (50.0%) | 115.7 | 2/6 (33.3%) |
| `some-opaque` | 38/38 (100.0%) | 13.6 | 5/8 (62.5%) |
| `some-second-timestamps` | 40/40 (100.0%) | 13.4 | 4/4 (100.0%) |
| `some-timeouts-60` | 42/42 (100.0%) | 12.9 | 2/2 (100.0%) |
| `sparse-flows` | 21/22 (95.5%) | 15.3 | 13/13 (100.0%) |
| `timeout-30` | 37/37 (100.0%) | 16.4 | 6/6 (100.0%) |
| `timeout-60` | 36/36 (100.0%) | 16.2 | 3/4 (75.0%) |

These 170 runs had 3 false alarms.

- **Opaque hashes.** In 120 further runs, 325 of 459 clear faults got an alarm and 125 only an advisory. There were 3 alarms on a healthy link.
- **Packet sampling.** These cases have no TCP headers.

## Learned hashes and detectable loss

These runs use seeds from 2,000,000. Every switch is `opaque`, exports interfaces, and is one of three models with a CRC or XOR hash.

`HashLearningBenchmark tools/benchmarks/vendor-hashes.yaml SEED fabric.hosts_per_rack=8 fabric.racks_per_pod=4` compares traces with true paths. From 120 to 180 s, 98.7% of the
traces of 12 runs were exact and right, and 0.03% were wrong. Nine runs were above 99%. The worst two, at 94% and 95%, had switches with shuffled bucket tables. In one run of the full fabric
(seed 1,000,003), 99.4% were right after 70 s, and none of the sampled traces was wrong.

The table has 14 runs of `waveline evaluate vendor-hashes --no-oracle`, with 3 pods of 3 racks of 6 hosts in each region.

| Hashes | Faults named within 120 s | By an alarm | False alarms |
| --- | --- | --- | --- |
| Stated | 59 of 61 | 46 | 0 |
| Learned | 60 of 62 | 49 | 0 |
| Not learnable (`secret`) | 53 of 62 | 43 | 0 |

`DetectableLossBenchmark tools/benchmarks/detectable-loss.yaml 2000000 18` injects loss in one direction. The table gives the faults that an alarm or any advisory named within 120 s, by their
loss over the link's stated [detectable loss](../../docs/troubleshooting.md#detectable-loss). The other export settings had 6 to 12 runs.

| Export | Below 1/4 | 1/2 to 1 | 1 or more |
| --- | --- | --- | --- |
| Flow sampling | 7 of 54 | 20 of 24 | 71 of 77 |
| Unsampled | 13 of 39 | 10 of 13 | 28 of 29 |
| IPFIX, 1 in 512 or 2,048 packets | 33 of 50 | 16 of 18 | 31 of 32 |
| sFlow, 1 in 4,096 packets | 1 of 28 | 4 of 7 | 5 of 7 |

So the figure is no guarantee, and for IPFIX packet sampling it is several times too cautious.

## An independent generator

A [second generator](second-generator.md), written without reading the detector, has other models of traffic and harm, mixed exporters and
hashes, and an oracle of its own. These are fresh seeds without port counters. The generator is not in the repository.

| | b9e25a8 | First release, 236a423 |
| --- | --- | --- |
| Clear faults between switches, known hashes | 209 of 216 | 202 of 216 |
| Clear faults on host links | 154 of 323 | 241 of 323 |
| False alarms in 1,925 events | 13 | 472 |
| False alarms in 1,709 events of eleven kinds that no calibration saw | 23 | 381 |

**Recall on host links depends on the shape of the harm.** Of 56 clear faults that add timeouts or a delay to each round trip, 49 got an alarm. Of 112
whose loss or latency only lowers throughput, by a factor or a formula, 6 did: they resemble a slow host or a shaper. Such a fault gets a
`host_or_link` advisory if it spares no port; this table predates that rule.

## Real TCP

Three runs of the [lab](../../docs/internals/lab.md), scored at commit b9e25a8 and not used for calibration, had 30 faults and 27 other events. The hashes are
opaque, and flows are not sampled.

| | Faults with an alarm | With only an advisory | Missed | False alarms | Advisories on other events |
| --- | --- | --- | --- | --- | --- |
| With port counters | 25 | 4 | 1 | 0 | 0 |
| Without | 18 | 10 | 2 | 0 | 3, on hosts that were powered off |

The misses are 1% loss on a host link. The advisories on faults are sets of links behind a hash, and reduced rates on host links. The options of
`bin/run-lab` were `--seed 1000011 --export every-hop --exporter pmacctd`, `--seed 1000012 --workload short` and `--seed 1000013 --exporter softflowd`.
All three have short connections; in calibration runs with only persistent ones, most faults were missed.

A cluster of three nodes published the same alarms and advisories as `analyze` for the second run and for two simulated ones, one with operations.

## Hard cases and baselines at b9e25a8

These details are of commit b9e25a8, which had no alarm policy, with seeds from 9,200,000 on, which no calibration used.

```
waveline evaluate faults --baselines --first-seed 9200000       # one seed on each machine
waveline evaluate events exporters operations coverage at-start-up closed-loop large --first-seed 9200000
waveline evaluate faults operations --set export.port_counters=true --first-seed 9200000
```

`week` had 77 runs, and 20 with port counters. The other cases of `operations`, `faults` and `events` had 22 seeds, and all else 10.
Runs that were unfinished at a time limit of 10 minutes are left out.

`large` is the case `medium-fabric` below; it had 2 false alarms in 200 events. One run of `full-size-events` named 37 of 40 faults, and had no
false alarm in 204 events. `full-size` has not been measured with this detector.

| Tier or kind, in `faults` | Clear named | p50, s | Marginal named | Beyond the oracle, named | Only a suspect |
| --- | --- | --- | --- | --- | --- |
| host | 409/425 (96.2%) | 21.7 | 142/171 (83.0%) | 21/63 (33.3%) | 68 |
| inter_region | 186/190 (97.9%) | 12.7 | 27/30 (90.0%) | 8/21 (38.1%) | 10 |
| rack | 425/425 (100.0%) | 12.4 | 77/78 (98.7%) | 13/38 (34.2%) | 6 |
| spine | 419/422 (99.3%) | 12.6 | 52/55 (94.5%) | 15/35 (42.9%) | 8 |
| blackhole | 357/358 (99.7%) | 12.2 | 103/107 (96.3%) | 14/16 (87.5%) | 4 |
| flapping | 260/261 (99.6%) | 11.8 | 27/27 (100.0%) | 0/2 (0.0%) | 3 |
| latency | 312/322 (96.9%) | 15.6 | 43/54 (79.6%) | 2/36 (5.6%) | 30 |
| loss | 309/320 (96.6%) | 15.0 | 96/116 (82.8%) | 31/74 (41.9%) | 51 |
| reduced_rate | 201/201 (100.0%) | 15.4 | 29/30 (96.7%) | 10/29 (34.5%) | 4 |

### What no method can name

The lines are where each method's recall turns: as many faults are missed above them as are named below. The oracle misses 157 of the
faults inside the promise, such as loss whose few timeouts look like the healthy tail, and so the promise as worded cannot be kept for them. The oracle is a
strong method rather than a proof: Waveline named 57 of those.

### Hard cases

| Case | Clear named | p50, s | Marginal named | Beyond the oracle, named | Only a suspect |
| --- | --- | --- | --- | --- | --- |
| at-start-up | 22/25 (88.0%) | 35.0 | 1/3 (33.3%) |  | 1 |
| closed-loop | 39/39 (100.0%) | 10.5 |  | 1/1 (100.0%) | 0 |
| medium-fabric | 101/102 (99.0%) | 13.6 | 22/24 (91.7%) | 4/5 (80.0%) | 3 |
| busiest-host | 19/20 (95.0%) | 18.0 | 2/2 (100.0%) |  | 1 |
| congested-link | 17/21 (81.0%) | 15.3 | 1/1 (100.0%) | 9/20 (45.0%) | 6 |
| during-surge | 68/68 (100.0%) | 14.5 | 8/9 (88.9%) | 1/4 (25.0%) | 3 |
| every-hop | 79/79 (100.0%) | 13.5 | 12/12 (100.0%) | 3/4 (75.0%) | 1 |
| few-flows | 33/36 (91.7%) | 19.7 | 100/114 (87.7%) | 4/36 (11.1%) | 27 |
| partial-data | 57/59 (96.6%) | 14.4 | 7/9 (77.8%) | 6/11 (54.5%) | 6 |
| route-churn | 53/54 (98.1%) | 14.3 | 3/4 (75.0%) | 2/4 (50.0%) | 3 |
| simultaneous | 454/461 (98.5%) | 13.5 | 80/86 (93.0%) | 21/46 (45.7%) | 20 |
| through-acks | 87/90 (96.7%) | 23.6 | 19/21 (90.5%) | 0/1 (0.0%) | 6 |
| faults-after-growth | 83/101 (82.2%) | 17.5 | 19/31 (61.3%) | 18/58 (31.0%) | 31 |
| faults-among-operations | 138/139 (99.3%) | 14.7 | 36/45 (80.0%) | 1/6 (16.7%) | 9 |
| faults-in-overlay | 138/145 (95.2%) | 15.8 | 28/44 (63.6%) | 0/4 (0.0%) | 21 |
| faults-on-one-port | 128/138 (92.8%) | 15.4 | 26/29 (89.7%) | 1/8 (12.5%) | 13 |
| faults-on-operations | 60/76 (78.9%) | 27.1 | 35/60 (58.3%) | 15/40 (37.5%) | 45 |
| faults-on-pools | 59/61 (96.7%) | 18.2 | 43/54 (79.6%) | 17/71 (23.9%) | 8 |

Coverage is more than 2 points off in 2 of 21,164 windows of `faults` (worst 3.5), in 130 of 23,100 windows of `week` (worst 17.9), and in
30 of 16,192 windows of `events` (worst 7.5), which combines export loss with other events. The records do not show how much of an incast a silent
rack took. The 30 runs of `coverage` had no false alarm.

### Baselines

| Method | Missed | False alarms | Errors | Best settings |
| --- | --- | --- | --- | --- |
| Waveline | 317 | 1 | 318 | defaults |
| oracle | 142 | 1 | 143 |  |
| 007 | 1162 | 189 | 1351 | slowest 0.3%, both paths |
| Flock | 1018 | 34 | 1052 | slowest 0.01%, both paths, bad path rate 0.05 |
| NLOF | 1673 | 59 | 1732 | slowest 2.0%, data path |
| NLOF:MLL | 841 | 159 | 1000 | slowest 0.01%, both paths, decay 0.01 |
| boolean tomography | 727 | 161 | 888 | slowest 0.01%, both paths |

These are the 1,945 faults inside the promise in those runs of `faults` that had 30 s of complete windows. An advisory counts as a miss here.
