# W59: port counters suppressed the alarm of a steadily busy link

**Found** by an independent model testing verdicts. A link that was always 65% full, half of it with outside addresses, got no alarm for 2% loss.

**Cause.** The port's load was compared with the baseline from flow records, so any traffic without records looked like a rise.

**Fix.** `UsualLoads` learns each port's own mean while its link is no candidate, and the higher of both baselines applies. A port at 90% is still full.

**Cost.** 4 bytes for each port in the checkpoint, if any switch sends counters.

**Test.** `PortAlarmsTest.namesAFaultOfALinkWithASteadyLoadThatNoRecordShows`.
