# operator-3: after a complete upgrade, the documented rollback publishes nothing

**Found by** an independent model testing the operator's tools, at a712c322.

**How it showed.** The old analyzers closed the new route feed's connections with "unknown ingest frame type 16", and no window followed. Downgrading all senders failed too,
because the old relay exited with "unsupported template format version 5". The old route feed with the new relay works, but the manual did not say so.

**To reproduce.**

1. Run an analyzer, a relay and `routes send` of release a09a53a7 with live traffic.
2. Stop the analyzer, and copy its data directory. Start it with the new release, and then upgrade the relay and the route feed.
3. Follow "To go back" in docs/upgrade.md: start the old analyzer on the copy, and restart the relay and the route feed. No window appears within 40 s.
4. Start both senders with the old release, and keep the relay's data directory. The relay exits.

**Cause,** from reading. `Sender` always sends `FrameCodec.NUMBERED_ROUTES`, and the relay rewrites its file `templates` in the new version.

The procedure also started the analyzers from copies of their data directories, so the cluster reused offsets and dropped the later alarms without an event.

**Fix.** The way back is now a restore of the backup that the old release wrote, with the old release on every sender. Offsets then continue above the
time of the restore, and a712c322 publishes its restore event. a09a53a7 has no such event, so the operator supersedes the later alarms first.
A relay that has restored templates of version 4 or less saves them as version 4, with the later fields at the end, where a09a53a7 ignores them.

**Measured.** `bin/check-upgrade rollback` passed for a09a53a7 and a712c322, with three analyzers and IPFIX: the fault was raised again at a new
offset, and the records that the new relay had spooled were counted. With sFlow and without the checks of alarms, a712c322 counted them too. a09a53a7
published those windows as incomplete and without records, and complete ones from the downgrade of the relay on.

One upgraded analyzer of three went back to a712c322 with its data directory, and verified all 12 windows.

**Cost.** Going back loses the history since the backup, as the copies did.

**Tests.** In `ReleasedTemplatesTest`: `savesTheTemplatesOfAnEarlierReleaseInAVersionThatItReads`, `savesNewTemplatesInVersion5` and
`savesAConstantDefectForBothReleases`. `bin/check-upgrade rollback` needs a build of the old release, so it is not in CI.
