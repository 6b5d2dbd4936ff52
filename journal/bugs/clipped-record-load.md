# A limit on one record's load turned congestion of fast links into alarms

## Symptom

`week:620005428` had three false alarms for elephants on links of 1.6 and 3.2 Tbit/s, at a flow sampling interval of 1,285. `week:11200005428` had one of the same kind.
Each event had a sampled flow, so its load should have shown, but the exported load rose by at most 10% of the speed.

## Wrong guess

We first took this for sampling error, and withheld alarms from links whose load had risen by 8% of their speed. That hid the one case that we knew. The three new ones rose by 0 to 5%.

## Cause

A record's octets times its sampling interval were limited to 2^38 bytes, so that sums and squares cannot overflow. That is 220 Gbit/s for a slice of 10 s, and 37 Gbit/s for one of 60 s.
A sampled record stands for as many flows as the interval, and so for up to the whole link. The clipped load then counted as evidence *against* congestion.

## Fix

| Option | Result |
| --- | --- |
| Raise the one limit to 2^42 | The variance of a link behind an opaque hash overflows after 128 such records, and 2^42 is still too low for 800 Gbit/s and 60 s |
| Raise it only for the load of links, which is counted in KiB | Chosen, with 2^46. Variances and the sums of single bytes keep 2^38 |

A record whose own counter exceeds 2^38 is corrupt, and keeps the old limit, so it disturbs a baseline no more than before.
The load of records with unknown routes or outside endpoints is summed in bytes, and is still clipped.
