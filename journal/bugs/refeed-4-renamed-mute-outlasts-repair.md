# refeed-4: the mute of a renamed link outlasted its repair

**Found by** an independent model testing the fix of [duty-3](duty-3-rename-ends-maintenance.md), which caused it.

**How it showed.** A muted link was repaired, and got another id 20 s later. A new loss of 10%, five minutes after the repair, had neither an alarm nor an advisory after 125 s.

**Cause.** The detector has no alarm for the new id, so it reported no recovery, and the mute suppressed its next alarm.

**Fix.** The mute ends unless the detector raises its own alarm for the new id within two minutes of complete windows.

**Test.** `RenamesTest.muteOfARenamedLinkEndsAfterTwoObservedMinutesWithoutAFault`.

**Cost.** A persistent fault that takes longer to be found again gets an alarm before its mute would have ended. A new fault that is found within those two minutes counts as the muted one, as a flapping link's does.
