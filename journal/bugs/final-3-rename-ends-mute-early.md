# final-3: a rename ends the mute of an intermittent fault

**Found by** an independent model testing the latest fixes.

**How it shows.** A link loses 10% from 60 to 90 s, from 170 to 200 s and from 345 s. Its alarm is superseded at 190 s, and the link is renamed at 215 s. It gets an alarm at 355 s, within the mute.

**Cause.** `MutedAlarm.hasExpiredUnconfirmed` takes 120 s without an alarm for a recovery, while the detector waits twice the fault's pause.

**Open.** No fix has been tried, and it has no test yet.
