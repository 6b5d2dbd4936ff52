# When to stop waiting for a sender

## Problem

A window freezes when all senders have delivered it. Waiting for a dead sender stops all alarms; giving up on a
live one turns its messages into `late`. The timeout must therefore count only time that is the sender's fault.

## Options

| The grace period runs | Result |
| --- | --- |
| always | a cluster outage expires every sender |
| while the localizer is in a majority | a sender that is blocked by a hung owner or by back-pressure expires; when all senders are cut off together, the first to return races through the backlog and the others lose theirs |
| while all owners answer a probe and the sender holds back a window that a live sender has delivered | the first version. Senders that died at different times used their grace periods one after the other: the simulation had six dead relay processes delay a backlog by 60 s |
| while all owners answer a probe and any other sender is live | chosen |

A sender that has used up its grace period is given up only when it actually holds a window back.

Heartbeats alone are not enough: a sender whose input thread hangs, or that reaches one node but not its owners,
keeps sending them. A second timeout of 25 s covers a watermark that does not advance in the open window. It is
longer than the 8 s that it takes to exclude an owner which the sender cannot reach. An expired sender is waited
for again only when its watermark moves inside the open window, so catching up on old windows delays nobody.

All timeouts count ticks, not clock time. A localizer that resumes from a pause has seen one tick.

## What the simulation found

- The grace period restarted with each attempt, so attempts every few seconds kept a dead sender waited for
  beyond 60 s. The used part of it now travels through the leader into the next attempt. The stall timeout had
  the same flaw, found 1,500 seeds later, and so had the localizer's timeout on its own work.
- On a new cluster no sender is registered, so relays that were already waiting lost their backlog to the one
  whose heartbeat came first. The first window now freezes no earlier than 2 s after the attempt starts. Counting
  from the first heartbeat instead would also cover senders that start together later, but would add the delay to
  every first replay.
- When the leader and the localizer failed together, the used time was still lost: one seed waited 25 s for a stalled
  sender a second time. It now also travels down the tree with each probe, so nearly every possible leader has it.
