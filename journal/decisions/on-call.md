# What the on-call engineer sees

## Problem

An alarm arrived in seconds, but the page said only "Link L471 is degrading". "Safe to drain" was a connectivity test, and said yes
for one of a rack's last two uplinks. Evidence expired after an hour, a failing switch looked healthy on its page, and the console
stopped refreshing while any text was selected.

## Drain advice

| Option | Result |
| --- | --- |
| Connectivity only | Yes for almost every core link |
| Highest member: each remaining ECMP member's own baseline plus its share of the moved load | On the full fabric, sampled 1 in 699 with a 50 s baseline, it refused 2 of 6 drains of one uplink in 16. It projected 101% and 81% where the links carried about a third of their capacity: the highest of 15 noisy estimates is mostly noise |
| The group's total load, divided by ECMP weight (chosen) | The same six drains project 27% to 42%. An uneven member counts only when the detector finds it congested |
| Loads for every link in the API, by decoding the checkpoint on request | Not built: 10 MB for each page refresh. A link without evidence gets the structural answer, or "unknown" |

Redundancy is counted at the lower tier. Counting it at both ends would refuse every drain in a Clos, because an aggregation switch has
one link to each rack. The advice looks one hop ahead; it does not see a bottleneck further along the remaining paths.

## Evidence for post-mortems

The explanation is a field of the `raised` event, about 4 KB. The alternative, keeping the verdict blob of every window with an alarm,
keeps up to 40 explanations for one and gives `analyze` nothing. Ports and regions are not stored but added on request (`describe=true`), so
the cluster's feed stays equal to that of `analyze`, and a corrected interface name shows in old alarms. In Alertmanager they are annotations, because
a label that changed while an alert fired would leave it firing.

## Advisories

The detector identifies an advisory by cause and link set, and the feed assigns ids, so the checkpoint holds none. An id is used once:
reusing it for the same key would need a table of every key ever seen. Webhooks get advisories under their own key, so that a program
that drains the links in `events` cannot drain one.

## Console

Replacing the page on each refresh lost focus, selection and scrolling, and the first fix, skipping the refresh while the page was in use,
showed 0 alarms with 10 open. The page is now patched by key, in 45 lines, with no framework or build step.

Pages of the full fabric (312,192 links, 1 record a second for each host, 16 windows) on three local nodes, from navigation to content in
headless Chromium, on a shared 32-core machine with a load average near 40. Ten pages on each node, in two runs:

| Page | Milliseconds |
| --- | --- |
| Overview, as the first page of a new browser | 467, 584, 1,014 |
| Overview, as the second page | 303 to 446 |
| Link, device | 141 to 510 |
| Search | 184 to 670 |
| Health | 175 to 591 |

## Equality with `analyze`

Three nodes replayed each dataset at 15 times real time. At the first event the leader was killed and its disk wiped; it returned after the replay. Both feeds
of all three nodes equalled those of `analyze`, apart from offsets and publication times.

| Dataset | Alarm events | Advisory events |
| --- | --- | --- |
| Operations with 9 faults, 960 hosts, seed 1000003 | 13 | 6 |
| A capture of real TCP | 2 | 6 |
| A fault while racks are silent | 0 | 2 |
| A fault behind opaque hashes | 0 | 1 |

## States from truncated lists

States came from lists of 16 findings of each kind, 20 slow hosts, 20 unmonitored links of each cause and 100 switches that never
exported. On the full fabric the lists of suspects and slow services were full, so a device with a weaker finding read `healthy`.

| Option | Result |
| --- | --- |
| `unknown` whenever a list is full | Not built: on the full fabric nothing would ever be healthy |
| Longer lists in the window line | Not built: every node keeps the lines for 90 days |
| Up to 512 findings in the verdict's details, and `unknown` beyond; slow hosts and unmonitored links as runs of link indexes (chosen) | Details are kept for an hour. A random 5% of 310,000 links take under 42 KB |

On three local nodes with a relay and live UDP export (640 hosts, three uplinks for each rack), a rack switch whose export stopped read
`silent` when queried 35 s later, its links `unknown`, and it read `healthy` after its return. Two alarms on busy uplinks were not safe to
drain, at a projected 93% and 111%.

## A second trial

Three nodes, a relay and live export from 768 hosts, with 30 incasts, 20 slow hosts, five faults, a failing switch and a silent one.

| Seen | Change |
| --- | --- |
| The alert says `tor33 Ethernet1/13`, and a search for that found nothing | Search by device and port, with abbreviations, and by prefix |
| `waveline explain` refused a device, an address and a port | It takes them |
| Congestion and suspects were bare link ids | They show both ports |
| A newly slow host was a suspect only among the 40 explanations | It has a finding |
| Drain advice could use a load that the detector itself doubts | It is then "no", with that reason |
| A search for an address took 530 to 590 ms on the full fabric | A whole address is compared as a number |

Hosts under incast that read `healthy` were reproduced offline: 4 of 33, for most or all of the event. An incast's flows can form their own peer group, so none is an
outlier, and the rule for that case needed a surge and a mean load of 60%. Three were bursts with a lower mean, and one began before the baseline.
A surge into a host that adds 5% is now a suspect, and a full link with mostly inbound flows is congested. All 33 then had a finding, and no other
host had the new one. Without the condition on inbound flows, sampled long flows gave about 100 wrong findings in each window of the full fabric.

At b9e25a8, all 30 hosts under incast and all 20 slow hosts had a finding on the live cluster. Of 60 page loads of the full fabric, at a load average
of 51 on 32 cores, 59 took 141 to 826 ms. One took 1,020 ms: a new browser's first page on a node that had served none, with 280 and 360 ms in
the first `cluster` and alarm requests. At a load average of 27, those first pages took 214 to 571 ms. Requests at a node's start, to load the classes, were not tried.

## Left

- A host that is slow on all ports is often listed as a slow service on its busiest port.
- On the full fabric, a host whose records stop is `unknown` at once only if it had about 25 in each window.
- An operator cannot supersede an advisory, and an advisory stores a summary but no sample paths.
- The Arista and Cisco examples follow published configurations and were run on no switch.
- Splitting `fabric` made about 100 package-private declarations public, mostly the columns and tables that tracing reads directly.
