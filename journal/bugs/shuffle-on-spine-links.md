# A shuffle raised alarms on four spine links

In `week-stratified:10100173800`, 26 workers filled their host links. Half of the flows of the pod's four used spine links were slow, and those links had 2% load.

The cause "congestion on another link" counted only links that attribution had called congested. The workers' links shared their slow flows with each other and with the spine links,
so most had no such conclusion, although their exported load had risen from 5% to over 60%. A link whose load is at least half of its speed, and has risen by a quarter of it, now counts too.

The first attempt made every delay on a part of a core link's flows wait for five wins. It delayed the true alarms of three tests, and would have hidden this case only because the shuffle ended one window later.

A smaller fabric with one such shuffle did not reproduce the alarm in 40 seeds.
