# Telling a slow service from a host's link

## Problem

Loss and reduced rate slow mostly the service with the largest flows, and latency the one with the smallest, so a fault looks like one or two
slow services. The first test pooled all services but the slowest and asked for 15% of its rate. It objected to 16 clear faults that were never named, in 27 runs
that were chosen for their slow host faults, for two reasons:

- Healthy services have fewer outliers than the host's mean, which cancelled the excess of a second slow one.
- Ports that had most of the slow flows on two hosts were no evidence anywhere. With six blackholed hosts that was every port, as it would
  always be among 200,000 hosts.

## Options

| Option | Outcome |
| --- | --- |
| Each service by itself, against 2.5 times the host's rates | Kept. The tolerance starts at 1.5 and grows with the episode: at a constant 1.7, 1,334 slow-service episodes reached 18.9 nats; at 1.7 only in the first 8 windows, 5.9 |
| Records counted by direction | Kept. A service's share differs between the directions, which misstates its expected outliers |
| Deep outliers within 300 ms count once | Kept, because a host that pauses delays all its services. It costs evidence on flapping links |
| Two services count only if they became slow in adjacent windows | Kept. One that did so gradually pairs with any. A higher limit for late onsets named one more fault, but was dropped on suspicion of a false alarm that later proved to have another cause |
| Subtract the rack's excess from every service | Hid faults next to other faults. It is now spread, except for the one service that it explains best |
| Depth against flow size within the service | Failed. The rank correlation was 0.26 and 0.56 for the two losses that needed it, and from -0.69 to 0.64 for 145 slow services |
| Slow flows of which the host is the client prove a fault | Not used: the independent generator slows a port on both sides |
| Healthy flows of which the host is the client | Kept, for pairs without a common onset. Of 1,193 slow-service episodes, three had over 2 nats for a second service, and all three over 7 nats for being slow as a server only; 1 of 139 faults had. The margin of the sum could then fall from 6 nats to 4 |

With the last row, 2,660 events had no false alarm instead of 2, and marginal faults named went from 39 to 40 of 45.

## Slow hosts

A later seed had 9 false alarms at the start of a fabric-wide slow service, all on chronically slow hosts. One offset serves all services of a
host, and the service with the largest flows had 70% outliers all along, while paced ones had none. The first test had been safe here by accident,
through the cancellation that was its defect.

| Option | False alarms of the 9 |
| --- | --- |
| Excuse as many outliers as the other services lack | 5; dropped |
| A tolerance that grows 16 times with each octave of the host's offset | 4 |
| The same, and the slowest other service of such a host is no witness | 0. It costs one clear fault in 12 seeds of `busiest-host`, a latency of 0.4 ms on a slow host |

Ten nats from all but two services prove a fault whatever the rack does. With 25 lossy links at once, the misses in which this test objected fell from 10 to 4
in two runs. Leaving out the two with most slow flows gave 2 false alarms in 4,256 events; leaving out the two with most evidence gave none.

## What is left

A host that sends only one service, but receives another, cannot show whether that service or its uplink is slow. It is reported as the service,
which missed 2 clear faults in 12 seeds of `through-acks`. A host with only one service in both directions is named, unless the same port is slow
on 0.5% of the hosts.

Seeds 77 (L150, L1052) and 80 (L631) of the independent generator raise 3 false alarms, with scores of 24 to 29 from about 10 severely slow flows.
Both datasets have a slow service in a whole pod, which is the likely cause. The alarms are absent at 0db4906; the regression was not bisected.
An objection to core links whose most frequent port is slow on many hosts removed none of the 3 and lost 1 of 42 marginal faults, so it was dropped.
