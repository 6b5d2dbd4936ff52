# states-12: a mute was lost if its cable took the id of another muted link

**Found by** an independent model testing the states of links and drains.

**How it showed.** Two adjacent links were muted, and the ids shifted by one. One of the cables got an alarm 30 s later.

**Cause.** The former id kept its own mute, so the other could not move there. The detector then ended the former id's alarm, and with it that mute.

**Fix.** From log version 15 on, the mute of the cable that takes the id replaces that of another alarm. A window that confirms the detector's alarm also confirms a renamed mute,
because the detector raises no new alarm if an exchange is reverted before any window has it.

**Tests.** `RenamesTest.muteFollowsItsCableToTheIdOfAnotherMutedLink` and `AbsentCablesTest.mutesOutlastAnExchangeOfIdsThatNoWindowHad`.
