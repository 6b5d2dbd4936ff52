# The redundant fabric at full size

**Question.** With bounded inference, drains off the critical path and link partitions, does the fabric with dual-homed hosts and bundles (624,384 links) stay in real time at
3.9M records/s and in a fivefold surge, and where does a window's time go? One machine cannot answer that: generating, relaying and counting 20M records/s needs over 100 cores, and it has no distance between sites.
The cluster is that of the measurements of e9d04f72, so that the tables compare: 24 analyzers of 4 cores in three sites, and 12 machines of 8 cores for 36 relays and generators.

**Second question.** The first run kept its backlog. Do the changes that followed from its table clear it?
