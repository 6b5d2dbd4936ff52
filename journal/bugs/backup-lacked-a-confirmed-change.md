# A backup lacked a confirmed change

Found by an independent model testing backups. A follower that had been cut off for under 6 s served a state without a supersession and a change of the settings.

Cause: the node encoded its own state without knowing that it was current.

Fix: it first commits a command without effect. That costs one log entry for each backup. An only member skips it, because an independent model showed that it
prevented a backup from a full disk.

Test: `BackupBarrierTest`.
