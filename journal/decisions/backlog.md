# Skipping the oldest part of a backlog

## Problem

After ten minutes without a majority, a new fault was named after 198 s at a09a53a7. The backlog drained in order, at three times real time.

## What a skipped window is

| Option | Result |
| --- | --- |
| Analyze the newest windows first, and the old ones later | Not built. Each step needs the checkpoint of the one before, and windows are published in order |
| Publish the whole span as one gap that leaves the checkpoint unchanged | Not built. It costs nothing, but the next digest then depends on the span, which `analyze` would need as a further input. Coverage must still estimate whether the next window's start is whole |
| A window without messages | Chosen. P2 holds literally: the acknowledged messages alone give every digest, and `verify`, `analyze` and the step are unchanged. It costs up to 19 empty steps for a span, about 0.35 s each on 8,124 links and a shared core |

The decision is its own log entry, before the windows' commits. Senders can then pass over the span, and owners can receive the next windows, while the empty steps run.
No new outcome goes on the wire, because older senders close the connection on an unknown code. The Status lists the spans instead.

## When to skip

The lag behind the wall clock cannot decide: a replay has any lag, and a fast cluster drains an hour in order. Senders therefore state how far their live input has come, and the
localizer measures its service time. Neither needs a common clock. The longest sample is left out, and so is the time before a new attempt, so that failures do not look like load.

Wrong guesses:

- Empty windows were samples at first. After a restore, their steps would have predicted hours of work for a gap that takes one entry.
- We took 15 s of samples to be enough. Two restarted analyzers, at 450,000 records/s on one shared core, took over 5 s for their first windows and about 3 s later.
  A marginal backlog now gets 40 s. The reason can still read `overload` for such a backlog.
- A new localizer measured anew. In one of 20 simulated overloads with failures, a window then waited over 120 s. The entry now has the service time, which one sample confirms.

## Keeping the records

Appending the skipped messages to a second store would write two thirds of a surge twice. The relay renames whole spool files instead, and does not read those that it wrote itself.
They share the spool's bound, so an upgrade needs no more disk. After its own restart the relay must read the files: 1.5 GB, and the fault was still named after 44 s.

## Measured

| Run | Named after | Skipped |
| --- | --- | --- |
| Three real analyzers on one core, 333,000 records/s, 600 s without a majority | 44.9 s | 112 windows |
| The same with 450,000 records/s, 200 s, and the relay killed meanwhile | 44 s; a fault from within the span at the same time | 41 windows, whose export gave `analyze` both faults |
| Simulation, five analyzers, one hour, 12 seeds | median 27 s, at most 35 s | at most 700 windows |
| The same for two minutes | median 29 s, at most 39 s | none |
| 300 seeds with random faults and live relays | | none |

These runs precede the 40 s rule.
