# past-monitoring-omits-mutes: at a past time, a muted link counted as monitored

**Found by** an independent model testing the operator's tools.

**How it showed.** `/api/v1/monitoring` gave 166 of 168 links while two were muted, and 168 of 168 for the same windows afterwards.

**Cause.** Mutes and decisions to skip are present state, and the answer for a past window used only its coverage of links.

**Fix.** A past mute is an alarm of the detector that was not open in the feed, as for the state of a link. Overload is derived from the preceding window lines, for the present too.

**Cost.** The answer loads the feeds of that time. A past mute is missed in a window whose verdict neither lists nor confirms the link's alarm, as just after a rename.

**Test.** `PastMonitoringTest`.
