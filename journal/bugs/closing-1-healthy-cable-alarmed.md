# closing-1: a two-way partial blackhole gets a host's healthy cable an alarm

**Found by** an independent model testing the latest fixes.

**How it shows.** The fabric has 1 region, 3 pods, 3 racks a pod, 6 hosts a rack, 2 planes and `cabling.rack_switches: 2`, with 10 records a second for each host. From 50 s, three host cables have blackholes for 10% to 100% of their flows, and one flaps. In 2 of 14 runs (seeds 1933 and 2933), a healthy sibling gets an alarm that is safe to drain. Analysis version 12 had one in the second run, and an advisory in the first.

**Cause, fix and test.** See [rejudge-2](rejudge-2-blackhole-blames-sibling-cable.md#the-remainder-a-partial-blackhole-in-both-directions). Neither run has a false alarm now.
