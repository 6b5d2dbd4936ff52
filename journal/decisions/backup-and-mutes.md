# Backup, restore and mutes

## Restoring all nodes

Copies of all data directories take the cluster back in time. Senders ignore a placement with a lower attempt number than
they know, so nothing was published until the relays restarted, and the feeds gave old offsets to new events.

| Option | Assessment |
| --- | --- |
| Copy the directories, and mark them as restored | A copy of a running node is inconsistent, because only three checkpoints are kept. It is also tied to the members |
| Upload the state to a running new cluster | Relays may be acknowledged before the upload, which then discards their windows |
| Save the replicated state and its blobs, and initialize a new cluster from them | Chosen. One snapshot is consistent, and consensus starts anew |

The restored cluster cannot know which numbers were issued after the backup. A fixed increment fails when one backup is
restored twice. So attempts, offsets, sequence numbers and advisory ids continue above the time of the restore in milliseconds.
They are then 13 digits long. The console, a metric and the Alertmanager refresh had subtracted offsets, and now use entry indexes.

One live run, with three analyzers, 96 hosts and a relay that was never restarted: the backup had 155 kB and took 2.5 s.
The first window was published 5.9 s after the nodes were ready, and the cluster was current after 11.7 s. An alarm
that had been raised after the backup with offset 2 was raised again with offset 1799383103322.

Left: copies of all data directories still behave as before, and the manual warns against them. Nothing enforces that the route
feed restarts with full tables. The backup of a full-size fabric was not timed; its checkpoints must be fetched before they are deleted, so they come before the history.

## An operator's closure

The detector does not know of the closure, because that would change digests, so it raised nothing until the link had recovered.

| Option | Assessment |
| --- | --- |
| Reset the link in the detector | The closure becomes an input of the step, and a faulty link pages again within seconds |
| Raise the alarm again in the feed, after a mute | Chosen. It is deterministic and needs no change of the detector |

The replicated state has no current evidence, so the new event repeats the first one's and says so. Its drain advice would be
stale, so it is "not safe". Closures in a log of 236a423 get no mute: replaying them must not add events.
