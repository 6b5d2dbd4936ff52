# Naming faults from sFlow samples

## Problem

An sFlow sample is one packet without a time of its own, so it has no throughput. The detector named 0 of 27 clear faults.

## Options

| Option | Result |
| --- | --- |
| Join the samples of one flow at one exporter within a window, into a packet-sampled record with times to the second | 9 of 16 clear and 4 of 18 marginal faults in 24 runs of `sflow`; no false alarm in 8 runs with 60 other events each. Chosen |
| Join across windows | Not built: it needs state for every sampled flow in the checkpoint, or on a worker, which a verdict must not depend on |
| Take the bytes between two samples from their TCP sequence numbers | Not built. The size would be exact, but the error of the duration, up to a second, is the larger one |
| Count retransmitted SYNs | Not built: at 1 in 4,096 packets, a blackhole's few retries are almost never sampled |

The joined records replace the samples before the first round, so scoring, tracing and counting are those of packet-sampled IPFIX with
timestamps in seconds. A worker without sFlow pays one look at each exporter's first message.

The one false alarm of those 24 runs was light loss blamed on the next link; see cause-selection.md.
