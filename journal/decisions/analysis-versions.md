# Analysis versions

## Problem

One number covered the detector, its checkpoint and the settings in the control log. Raising it made the log unreadable, and
leaving it let two detectors share a window. The checkpoint now has versioned sections. This entry is about who may compute a window.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Where a node states its version | In the member list, or in every Raft message | The message. The version then belongs to a process, as its roles do, and a restart needs no log entry |
| Which version is activated | The one that a majority runs exactly, or the highest that a majority has reached | The latter. With three versions at once, the former can leave no live node with the active one |
| An older node at the activation | It exits, or it stays without a role | It stays. The new nodes are a bare majority at that moment, so exits would make the next failure an outage. Only a process that starts later is refused |
| How the refusal is detected | A file in the data directory, or the replicated state | The state. A node that was down during the activation would have no file |
| Sharing a cluster with 236a423 | Gate each new command, or require one full stop | A full stop. That release cannot state a version, and halts on an unknown command |

The leader's choice of roles is not enough. It can plan an attempt, propose the activation, and have the attempt logged
second, which lifts the fence. So each participant also compares its own version when it joins.

In the simulation, a version changes a setting that only the digest shows. The comparison with the offline analysis thus
fails if a localizer of the wrong version commits. Workers are covered by the same check of the participant and by `RollingUpgradeTest`.

## Measurements

One run each, three analyzers and one relay on a busy 32-core machine.

| Check | Result |
| --- | --- |
| `bin/check-upgrade rolling`, 181,342 records/s | Every window's record count equals that of `analyze`. At most 11.6 s between publications (5 s is normal). A fault that began during the upgrade was named after 12.1 s |
| `bin/check-upgrade restart` from 236a423 | The same responses on all nodes, and the open alarm recovered with sequence 2. A fault that began 2 s before publication stopped was named after 39.3 s, which includes a stop of over 25 s |
| `replay` of 236a423 into a new cluster | All 4,536 messages acknowledged, with the record counts of `analyze` |
| Simulation, seeds 1 to 400, with `ROLLING_UPGRADE` nine times as likely as each other fault | All pass; 25,348 windows equal the offline analysis |
| Planted bug `roles-for-any-version`, seeds 1 to 300 | 3 fail, and none without it |

Both live checks passed again on `946a49f`, with the new attribution: 9.4 s between publications, and the faults named after 12.2 s and 37.3 s.

## What went wrong

- The first reference for the record counts was a second run of the simulator with the same seed. Its traffic also depends on
  the start time, so the reference needs the live run's `start_ms`.
- The golden data directory was written with the clock set to 2023. Route times in the future are refused, so data
  of the present would fail on a machine whose clock is earlier.

## Left

- A rolling upgrade cannot add a command or change the snapshot. Such a release needs a full stop, or must propose the new
  command only after its analysis version is active.
- Activation is automatic, so a new detector cannot be tried on a minority first.
- Around the activation, half of the analyzers carry the load. That was not measured at 4M records/s or on separate machines.
- The golden directory omits its raw records to stay small. Its index segments have the same file format.
