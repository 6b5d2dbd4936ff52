# final-3: a rename ends the mute of an intermittent fault

**Found by** an independent model testing the latest fixes.

**How it shows.** A link loses 10% from 60 to 90 s, from 170 to 200 s and from 345 s. Its alarm is superseded at 190 s, and the link is renamed at 215 s. It gets an alarm at 355 s, within the mute.

**Cause.** `MutedAlarm.hasExpiredUnconfirmed` takes 120 s without an alarm for a recovery, while the detector waits twice the fault's pause.

**Fix.** Only the detector knows the pauses. It keeps the former id's alarm for the rest of twice the longest pause, beyond the two minutes, and from log version 14 the new id's mute lasts at least as long as that alarm. An alarm for the new id inherits the pauses, so it outlasts the next one too.
A fault without a pause ends its mute after two minutes as before ([refeed-4](refeed-4-renamed-mute-outlasts-repair.md)).

**Tests.** `RenamedAlarmsTest` and `RenamesTest.muteOfARenamedLinkLastsWhileTheDetectorKeepsTheAlarmOfAFormerId`.

**Cost.** The checkpoint section `watchlist` has version 10. If such a link is not muted, the alarm of its former id stays open for up to 12 minutes instead of two. If the former id is given to another cable in the same change, its alarm must end at once, and the mute has only the two minutes.
