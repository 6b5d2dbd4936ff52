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

**Still open.** No fix was tried.

**Test.** `ReleasedTemplatesTest.savesTheTemplatesOfAnEarlierReleaseInAVersionThatItReads` is expected to fail. It shows only the relay's half, because the route feed's half needs an analyzer of the old release.
