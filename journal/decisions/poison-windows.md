# Windows that stop the cluster

## Problem

The step is deterministic, and an exception halted the process, so a window that failed once failed on every localizer in turn.
Four inputs did that or stalled publication at 236a423.

| Input | Before | After |
| --- | --- | --- |
| 7,459 open alarms superseded in one window | over the log's 512 KiB; crash loop | 28 of 28 windows, no halt |
| 3.07M links, a compressed checkpoint of 65 MB | over the blobs' 60 MiB; crash loop | 12 of 12 windows |
| A heap of 128 MiB for `medium` at 45 records per host and second | 3 exits, 1 of 4 windows | no exit, 4 of 4 |
| A gap of a day on the full fabric | about 30 minutes | the whole script takes 25 s |

## Large commits

| Option | Verdict |
| --- | --- |
| Alarm changes in a blob | The state machine numbers events as it applies the entry, and cannot wait for a fetch |
| Cap the changes of a window | Delays alarms, and puts a limit of the log into the detector |
| Compress the command | Moves the limit only |
| Compress, and split into entries (chosen) | Serves every command. The unfinished one is part of the snapshot |

The blob limit came from the connection's queue, which got all pieces at once. Now 64 pieces are unconfirmed at most.

## Memory

A class histogram at the exit showed 61 MB of byte arrays, about the buffer's 40%, and 60 MB of evidence and tables that no budget
knew. The buffer now leaves a reserve that grows with the topology. Catching `OutOfMemoryError` was rejected: it strikes any thread,
the consensus code included. The reserve is an estimate, and the next section is what happens when it is too small.

## Giving up a window

Counting the records and withholding the verdict would acknowledge records that `analyze` cannot reproduce. Counting none keeps P1
and P2 as they are: the window's digest is that of an empty one.

Counting attempts without a commit needs no reports, but elections and partitions cause those too. A failure therefore needs
evidence: an exception, or a marker file that a process left while computing. Three mistakes were found by tests and the simulation:

- Markers were deleted when read. The next attempt ended the process before it had reported, so nothing was ever counted.
- The window after a skipped one ended the processes before the skipped one had committed, 20 seeds of 91 with this and the next
  mistake. After an attempt without a commit only one window is frozen now.
- Late reports of ordinary attempts counted against the attempts that skipped, and discarded a good checkpoint.

## Gaps

Faster empty steps would not do: a year is 6.3M windows, and the history holds 1.5M. An idle window's line is a function of its
time, so a gap is four numbers in the state, and queries expand it. The coverage model does not age during idle windows. It thus
still expects the exporters afterwards, where it used to forget them after a day and call empty windows complete.

## Noticed and left

- An exception while building a window's routing view, or in the state machine, still halts the process.
- A step that never ends is passed from node to node with growing timeouts, and is not given up.
