# Baseline: the first commit that worked end to end

**Commit `25d6621`** is the first on which a live cluster named both faults of the full topology.

Dataset: `simulate wavecrest --seed 11 --duration 100` with the incast at 52 s, a host link fault at 60 s and
a spine link fault at 65 s, and the default route churn: 199,680 hosts, 25,932 switches, 312,192 links, 394.6M
records. Machine: 32 virtual cores of an AMD EPYC (Zen 5), shared with other work at a load average of about 25,
so the CPU figures include contention for the last-level cache. One run each.

| Figure | Value |
| --- | --- |
| Rate held by three nodes on loopback, `replay` at speed 1 | 3.95M records/s, all 20 windows complete |
| Alarms | The two faults and nothing else; the incast was reported as congestion |
| End of the alarm's window after onset | 10 s (host link), 15 s (spine link) |
| Publication after onset, wall clock, counted from the start of the `replay` process | 20.4 s, 22.2 s |
| Cluster: 797 CPU-s in the nodes, 114 in `replay` | **433,000 records per CPU-second** |
| `analyze --threads 6`: 519 CPU-s | **760,000 records per CPU-second** |
| Digests of the cluster and of `analyze` | Equal |

The first profile of `analyze` was almost all cache misses: link counters 25%, the path class lookup 15%, the
tracer 30%. Decoding was under 5%. The guess that the prototype's 90 to 200 ns per record would carry over was
wrong by a factor of six: the real step also traces the ACK path, keeps 32 bytes of counters for each of 624,000
directed links, and had been written one record at a time.

## On an idle machine

Compare later commits with these, not with the figures above. Three runs each, alternating with a later commit:
`analyze` on one thread 0.88M records per CPU-second (98M records); `replay` into three nodes 476,000, 677,000 and 573,000.
