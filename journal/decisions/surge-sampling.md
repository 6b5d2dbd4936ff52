# Tracing fewer records in a surge

## Problem

A tenfold surge allows a trace stride of about 55, but the stride stops at 16. Outliers are always traced, and an eighth of the healthy flows are outliers,
so about 19% of the records were traced. Tracing, counting and retaining one takes about 270 ns.

## Options

The scenario is `tools/benchmarks/dense-surge.yaml` with 180 s, a surge from 90 s on, ten faults of which four fifths are between switches, and four incasts or groups
of elephants. `TraceSample.MIN_RECORD_COUNT` was 1, which gives it the full fabric's strides. Each group of rows has the same records. The traced shares are computed.

| Seeds | Option | Traced | Alarms | Named | Alarm delay against the first row | False alarms | Advisories for events |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 16 from 8300000, 160 faults | Stride 16 | 19% | 107 | 127 | | 1 | 0 |
| | Stride up to 64 | 15% | 102 | 125 | -0.7 ± 0.4 s | 0 | 0 |
| | Stride 16, one in 4 mild outliers | 10% | 107 | 124 | -0.3 ± 0.5 s | 0 | 0 |
| 24 from 8400000, 240 faults | Stride 16 | 19% | 161 | 195 | | 0 | 8 |
| | **Stride 16, one in 4 mild outliers** | 10% | 165 | 196 | 0.7 ± 0.3 s | 0 | 11 |

We chose on the first group and confirmed on the second. The higher stride saves less and lost five alarms, probably because it also thins the reference
sample of attribution. Thinning the mild band has 272 alarms against 268, and 320 namings against 322. The three namings that it lost in the first group had come after 56 to 78 s.
These runs cannot exclude a loss of about 1%, or alarms that are half a second later.

**Its own gain** is 6% of the whole process: 35.4 instead of 38.0 CPU-seconds for 55M records, in one pair of runs on a busy machine.

## Design

Mild outliers are drawn by their flow hash, and not by the window's draw, because the evidence round selects flows by that hash. Capping its limit keeps its weights right.
A mild outlier that only the reference sample has is traced with weight 0. Host links count all outliers.

Fabrics with bundles or multihomed hosts do not thin, since the comparison of cables was not evaluated with weights. Sampling the counts of host links too, as a prototype did, was not tried.

## On a cluster

Three nodes of commit 9819b951 received 65 s of `medium` with a surge of 48 times, seed 8500001, by unpaced `replay`. Its windows have up to 29M records, which gives strides of 16 and 2.
All 13 windows were complete, and had the record counts and digests of `analyze`. That was one run.
