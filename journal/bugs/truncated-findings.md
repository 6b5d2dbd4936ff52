# truncated-findings: a finding beyond the first 16 set a state for one window

**Found by** a model that built the console's states. A link that was congested 5 s earlier was `healthy`.

**Cause.** States used the verdict of the latest window, but only the lines of the earlier ones, which keep 16 findings of a kind.

**Fix.** The snapshot loads the verdict of each window of the last minute whose line has a full list. If that verdict is unavailable, or full at 512 too,
the request still succeeds, and the reason speaks only of the latest window.

**Cost.** A node caches 16 verdicts instead of 4.

**Tests.** `FabricHealthTest.remembersATruncatedFindingForAMinute`, `PresentStateTest.keepsAFindingThatTheWindowLineOmits`.
