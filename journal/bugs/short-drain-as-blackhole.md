# A short drain raised a blackhole alarm under packet sampling

`waveline evaluate sampled-core-events:8300004700 --no-oracle --set export.sampling_interval=8192` had two false alarms, each on a link
just after a drain of 17 or 29 s had ended. The link kept some routes, so it never counted as withdrawn. `VolumeDrop` probed the routes at the
start of the onset's window and at the present, and the drain lay between the two.

It now probes every window boundary in between, up to 11 times. The run's first 335 s, which had both alarms, have none. There is no unit test.
