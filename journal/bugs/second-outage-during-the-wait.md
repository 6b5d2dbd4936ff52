# second-outage: an outage during the wait for unknown senders got only the rest of that wait

**Found by** an independent model testing operations on real processes.

**How it showed.** All analyzers paused for 25 s, ran for 11 s, and paused for 33 s. A relay started in the second pause, and connected 7 s after its end. All 4,440 of its records were `late`.

**Cause.** `DiscoveryTimer` continues an unfinished wait, so that repeated outages cannot stop publication forever. That also released the windows of the second outage.

**Fix.** A relay has no records from before its start. The windows up to 5 s before the second outage therefore get the rest of the first wait, and later ones a whole
wait of 12 s. Publication still advances if outages interrupt every wait. A second `SenderDelay` carries this to the next attempt.

**Cost.** The later windows are published up to 12 s later. A localizer of an earlier release takes the new `SenderDelay` for an expired sender, and passes it on for up to 120 s,
so a rolling upgrade just after an outage can wait once more.

**Tests.** `UnknownSendersTest.countsTheBacklogOfASenderThatStartedDuringASecondOutage` failed before, and `publishesCurrentWindowsAlthoughOutagesInterruptEveryWait` checks the opposite error.
