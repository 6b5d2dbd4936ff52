# From watermark to publication

## Problem

Each step needs the previous step's checkpoint, so the steps form one serial chain. Its length adds to the time
to name a fault, and if it exceeds 5 s the backlog grows however many nodes there are.

The localizer logs each stage at debug level. One window at 4M records/s on three nodes of four threads, with the
first detector, on a busy shared VM:

| Stage | Ends, ms after the freeze | Bytes |
| --- | --- | --- |
| routing view built, checkpoint decoded | 88 | 17 MB |
| last segments and indexes synced, in parallel | 113 | |
| sample round | 392 | 0.9 MB |
| count round | 2,748 | 9.8 MB |
| evidence round | 2,887 | 10.2 MB |
| inference, checkpoint encoded | 3,345 | |
| compressed, and synced on a majority | 3,467 | 6.2 MB |

Storage is off the path already, because segments are copied while the window fills.

## Changes

- **Prepare before the freeze.** A live window's routes are complete about a second before its messages. The
  localizer decodes the checkpoint, and owners build the routing view, as soon as they are. The first query now
  leaves 1 ms after the freeze instead of 88 ms; on one-core machines that stage had taken 0.5 s. It gains nothing
  while there is a backlog.
- **Fewer workers for small windows.** A worker costs about 70 ms at full size whatever its input. An owner used
  one for each core from 512 KiB each; it now wants 32 bytes of messages for each link of the fabric, about 460,000
  records at full size.
- **A balanced tree of ranges.** The first tree was a heap with eight children: of 16 owners, one child merged
  seven others and the root still had eight. Subtrees are now equal ranges of neighbouring owners, with the least
  fan-out that adds no level.

The later work on the cost of each stage is in [window-cost.md](window-cost.md).

## Considered and not built

- **Run the step speculatively**, and confirm at the watermark that no owner has received more. The step cannot
  start before the routing watermark, about 2 s after the window's end, against 3 s for the senders'. So it gains
  1 s at best, and one delayed datagram among a million doubles the window's CPU.
- **Tune the fan-out.** With a cost of about `130 x fan-out + 150` ms for a level of 10 MB summaries, estimated
  from codec and network speeds, all fan-outs from 3 to 8 are within 20% of each other.
- **A warm standby localizer.** A new localizer runs cold code: on four one-thread nodes at 1M records/s, killing
  it raised publication from 2.7 s to 7.0, 6.0 and 5.1 s for three windows. A standby would have to receive every
  summary and repeat every step, and is lost with probability one half in the failure that matters most.
