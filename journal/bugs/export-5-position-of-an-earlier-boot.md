# export-5: a relay's restart discarded valid templates because of a position from an earlier boot

Found by an independent model testing the fixes of the relay. The fix of relay-11 caused it, and no release had it.

**Symptom.** A switch had rebooted, and one of its templates had been idle since. After a restart of the relay, that template's next message discarded all of the
switch's templates, and 12,320 of 18,400 records counted.

**Cause.** The idle template kept its position from before the reboot, so its next number looked like a further reboot.

**Fix.** A stream remembers the second at which the numbers of one of its templates last went back. Earlier positions of its other templates are ignored.

**Test.** `StaleTemplateTest.positionOfARareTemplateFromAnEarlierBootIsIgnored`.

**Cost.** None measured. The saved format is unchanged.
