# The load generator

At commit ebdaab0 the simulator made about 2.7M records per CPU-second on the full fabric after
warm-up (3.8M/s on 1.4 cores), so a surge to 40M/s needs 15 cores or more for generation alone.

| Option | Decision |
| --- | --- |
| Generate beforehand | Five minutes of surge are 670 GB of datagrams |
| Send each datagram ten times with other ports | Rejected: the copies take other paths, so faults leave their links, and ten copies of one slow flow look like a fault |
| Generate live, by partition, on as many machines as needed (chosen) | Fresh, true traffic at the price of cores |

Each generator has its own thread and a bounded queue ahead of its sender. That separates the two CPU
times, and the report shows how long senders waited for it, so that a slow generator is not mistaken
for a slow cluster. Collection and compilation cannot be split and are charged to the sender.

Acknowledgement latency is counted from the export time. Counting from when a batch is sent would
hide the seconds for which a partly filled batch waits.

## Failures and large clusters

The results were read through the URLs on the command line, so cutting those nodes off lost a whole run. They now come
from a node that the last scrape found ready. All nodes were also scraped at once on the thread that detects a phase's
end, which an unreachable node delayed by 3 s; periodic scrapes now have their own thread and are spread out. With the
only given node of seven killed and two more stopped, a run reported correct counts and both alarms.
