# Route feeds

## Problem

The cluster had one watermark, and dropped every update at or before it with a success status, taking it for a repeat.
A watermark in the future, a second feed for another region, and a collector that restarts with changed tables all lost
updates silently. `routes send` waited 150 s for a paused analyzer.

## Late updates

- Refusing an update that the watermark covers ends the feed, and so all publication, whenever two redundant collectors
  stamp one change a few milliseconds apart.
- Comparing values with the history fails for a flap: "down" arrives late and is moved behind the watermark, then "up"
  looks like a repeat, and the link stays down for good. It also depends on how much history a node has discarded.
- Chosen: the history keeps the latest *stated* time of each device and prefix, withdrawn ones included (12 bytes a route).
  The latest stated time wins, and takes effect no earlier than 1 ms after the watermark. Repeats then need no identity of
  the feed, and the state machine needs no device's region. Entries of the first release keep their old meaning.

## Watermarks in the future

- Taking a watermark back invalidates contexts that owners have already built, so it was first left out. A cluster that the first
  release had left with a future watermark then had no repair. A logged rewind now fences the attempt, as a new topology does, and
  never reaches a published window. It needs no command: the feed, the node's clock and the published windows must agree. A watermark
  that a clock has checked must be 10 minutes ahead, so that a node whose clock is slightly behind moves no correct update.
- Chosen: refusal beyond 5 s of the answering node's clock, the same bound as for exporters. That makes the feed depend on
  wall clocks, so the sender asks other nodes before it gives up, and a node whose clock is behind the committed watermark
  allows steps of 10 minutes.
- Our own tests and a benchmark used a watermark minutes ahead in place of a live feed. Files therefore wait for their
  time, up to 15 minutes. `replay` marks a dataset whose captures are in the future too, and only a cluster without present
  routes takes it.

## Regions

Inferring a feed's regions from the devices that it names was rejected: a file with one change would then stall all
other regions. Without `--region`, the slower of two regional feeds has its updates applied late, not lost.

## Failover

`routes send` now uses the sender of the ingest port, so the cluster simulation runs its real timeouts. The simulation
found one bug, in 5 of 400 seeds: a regional feed that started before the first topology was refused instead of retried.
HTTP clients probe `/readyz` while they wait, because a short timeout would break topology uploads and `verify`.

Three nodes on loopback, each paused in turn for 20 s, one watermark a second, one run:

| | 236a423 | Now |
| --- | --- | --- |
| Greatest age of the routing watermark | 20.9, 20.3, 20.5 s | 4.6, 3.1, 1.4 s |
| `status` with the paused node listed first | over 20 s | 4.3 s |

## Left

- A cluster that has published windows of the future still refuses present updates.
- A misspelled `region` on one switch makes regional feeds wait for that region too; `doctor` names it.
- If most analyzers start with a clock that is behind, they refuse the feed until it is corrected.
- A line of another VRF must still be well-formed.
