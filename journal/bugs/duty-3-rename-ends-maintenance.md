# duty-3: a rename ended a maintenance or a mute

**Found by** an independent model testing the operator's commands.

**How it showed.** A faulty link in maintenance got an alarm 5 s after the inventory gave it another id, while its maintenance was still listed as active. A renamed device got an advisory, and a renamed muted link an alarm.

**Cause.** Maintenance and mutes store names, which were resolved in each topology. Only the detector's own state followed a rename.

**Fix.** The node that receives a topology compares it with the one that it replaces, and commits the renames with it in one command. From the first window of that topology, each maintenance continues under the new name with the same id. That includes one that is started while the change is scheduled, and a cancelled change cancels its renames. A mute is copied to the new id, and suppresses the detector's first alarm for it.

**Tests.** `RenamesTest` and `MaintenanceApiTest.followsARenamedTargetUntilItIsEnded`.

**Cost.** The log has a new command, and the snapshot further fields for maintenance and mutes. They are used only once every member has analysis version 13, so a rename during a rolling upgrade behaves as before. The state holds all renames of a scheduled change until it applies. A maintenance that ended within `routing_lookback_ms` before the rename applies for one more window.
