# Overload: sample, then skip windows in runs

## Problem

Beyond the cluster's capacity, the delay grew without a bound. At three times the capacity, two thirds of the work must go.

## Sampling by a function of the records

`TraceSample` already traces only one in up to 16 of the ordinary records of a large window. We forced its stride to both extremes, and alternated three seeds of
`bench medium --speed 0` with a million records a second for 40 s, on three real analyzers. The times include compilation, on a busy machine.

| Stride | Analyzers' ns for each record |
| --- | --- |
| 1 | 1,252, 1,293, 1,405 |
| 16 | 984, 1,210, 1,196 |

The strongest sampling thus gains 1.07 to 1.27 times, because every record must still be received, stored three times and scored. It stays as the first stage.
Thinning at the relay would gain more, but was not built: a window with a third of its records is incomplete by P3, and the two relays of a pair would have to agree on the rate.

## Skipping whole windows

`SkipPatternBenchmark` analyzes a run of windows, leaves out twice as many, and adds the 15 s that each window takes. Twelve runs, seeds 9100001 to 9100006:
six with 60 elephants and 10 faults on `random`, and six of everyday operations with extra look-alikes. A fault counts if it lasts 60 s and is named within 25 s without overload.
This is the detector before alarms needed evidence by signature.

| Windows in a run | Of 103 faults, named within 120 s | By an alarm | False alarms: elephants, look-alikes | Analyzed windows that were incomplete |
| --- | --- | --- | --- | --- |
| No overload | 103 | 97 | 0, 10 | 1 of 1,512 |
| 1 | 82 | 57 | 3, 12 | 0 of 504 |
| 2 | 102 | 89 | 0, 14 | 2 of 504 |
| 3 | 101 | 91 | 2, 12 | 0 of 522 |
| **4** | 98 | 88 | 1, 7 | 1 of 504 |
| 6 | 95 | 88 | 0, 7 | 0 of 540 |

Single windows are clearly the worst. Two to four are close: shorter runs name a few more faults in time, and have more false alarms. False alarms rank higher, so we chose four.
It is also twice the usual active timeout, so that every long flow has a record in each run.

The two false alarms from elephants that we examined had the symptom `reduced_rate` at a low visible load. The alarm policy now takes the load as unknown after windows without records.
With that, the six elephant runs had no false alarm for runs of 1, 3 and 4. Runs of four named 31 of 33 faults within 120 s, 15 of them by an alarm.

## Real processes

Three analyzers shared one core, and were stopped for a part of each 100 ms. A relay received 100,000 records/s, and then a million for 900 s. Every 37 s a link got a fault for 120 s: loss in both
directions, loss in one, or a blackhole.

| Run | A window took | Of 22 faults, named within 120 s | Longest delay of a window | Resident memory |
| --- | --- | --- | --- | --- |
| Before the signature rules | 13 to 15 s | 22, all by alarms: median 69 s, at most 115 s | 70 s | at most 1,034 MiB for an analyzer, 1,021 for the relay |
| With them, another seed | 10 to 12 s, and 15 to 19 s after we lowered the share | 19: median 77 s. The others took 122, 128 and 132 s | 76 s | 880 and 990 MiB at the end |

Neither run had a false alarm. All three late faults were loss in one direction. Such a fault must outwait a long flow's first record, so a run that sees only its
beginning is not enough, and it is named near the end of the next.

### Shorter runs gain nothing

We then shortened a run until two of them fitted into the deadline (81034e14 and e674244a). Each row is one run of `tools/benchmarks/scripts/measure-overload`, with 21 faults and no false alarm.

| Seed | A window took | Windows in a run | Named within 120 s | The others | Longest delay of a window |
| --- | --- | --- | --- | --- | --- |
| 9200001 | 14 to 20 s | Mostly 2 | 19 | 121 and 152 s | 63 s |
| 9200002 | 8 to 11 s | 4 | 21 | | 83 s |
| 9200003 | 13 to 16 s | 3 | 19 | 127 s, and never | 79 s |

Two windows end before the 12 s for which a fault in one direction waits. With three, `SkipPatternBenchmark` named 20 of 22 such faults in time, and with four also 20. So the length is four again.
The fault that was never named takes 120 s without any overload: its link was 37% full instead of the usual 27%, and passed for congested.

## What went wrong

- The first run's window after the surge had all its records and a coverage of 0.93. The surge had ended in a skipped span, so the forecast and the sequence gap both overstated its first second.
  That estimate is now bounded by the window's later seconds (`CoverageAfterSkipTest`).
- A fixed run length let windows wait for over 120 s in the simulation when nodes failed too. A run now ends early when it is overdue.
- Owners would receive, store and count windows ahead that are then skipped. They accept none beyond the run until it is committed.
