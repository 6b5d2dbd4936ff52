# A host's own counters as evidence

**Problem.** Two host events have exactly a link fault's records. A NIC that drops packets at random looks like loss, and raised false alarms.
A crashed host looks like a link that delivers nothing, so such a link mostly got only an advisory.

| Evidence | Option | Choice |
| --- | --- | --- |
| Input drops | Clear the link; or demote the fault to `host_or_link` | Demote. A host that always drops packets can have a faulty link too |
| | Hold every alarm until two scrapes have arrived; or use them when they come | When they come. Waiting would delay each true alarm by up to a minute |
| Liveness | A host that answers scrapes is up, so the link is at fault | Rejected on paper: a firewall rule silences a running host |
| | The host sends, and one direction delivers no octet at all | Chosen. The host's interval must lie within the switch's, or a pause would qualify |

**Measured.** `waveline evaluate FILE --seeds 8 --first-seed 9300000 --no-oracle`, with and without `--set export.host_counters=true`. The rules were
first run on seeds 1 and 2, and not changed afterwards.

| | Switch counters | With host counters |
| --- | --- | --- |
| Alarms within 120 s for 40 blackholes of host links | 15 | 39, with a median of 35 s |
| Alarms for 6 lossy host links | 3 | 4 |
| False alarms in 352 events, all from dropping NICs | 14 | 6 |
| `host_or_link` advisories without a fault | 88 | 105 |

```yaml
version: 1
extends: cloud
duration_s: 600
fabric: {regions: 1, pods_per_region: 4, racks_per_pod: 8, hosts_per_rack: 10, planes: 4, spines_per_plane: 2}
export: {records_per_host_second: 8, port_counters: true}
events:
  - {type: operations, mix: uniform, per_host_hour: 1.5, kinds: [host_crash, host_pause, repeated_pauses, receive_queue_overload, firewall_state_loss, live_migration, host_shaper]}
  - {type: receive_queue_overload, per_host_hour: 0.12, queues: 1, delay_ms: 0, loss_rate: {log_uniform: [0.01, 0.1]}, duration_s: 150}
  - {type: blackhole, per_host_hour: 0.2, target: {tier: host}}
  - {type: loss, per_host_hour: 0.1, target: {tier: host}}
```

**Limits.** The gain for blackholes rests on two assumptions of the simulator: hosts are scraped over another network, and a blackhole also drops ARP.
Drops are known only from two whole samples of a candidate, and an alarm can come sooner; that is the likely cause of the six that remain. Keeping each host's
drop count between scrapes would halve the wait. A shaper's drops are in no `node_network` counter.
