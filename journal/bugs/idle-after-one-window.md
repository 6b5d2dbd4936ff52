# Racks that sent for one window made every later window incomplete

**Found by** an independent model testing recent coverage changes (P4, E9).

**Symptom.** Four of 32 racks sent records for one window and then only templates. Without any loss, 39 of 44 windows were `incomplete`, and a loss fault on another rack raised no alarm.

**Cause.** The attempt in [gap-after-one-window](gap-after-one-window.md) took the end of the burst for silence in both halves of the cycle. Templates did not end it,
because only a stream with records in three windows proves that its source is idle.

**Fix.** That attempt is undone. Accepting the proof from any stream that has carried records restored the alarm, but a transient stream then hid a lost export:
windows with 66% of their records were `complete` in `CoverageStatusTest.takesNoProofOfIdlenessFromATransientStream`. That change was not kept.

**Cost.** The earlier bug is open again, and every second window after such a burst can still be `incomplete` (`short-exporter-history`). No format changes.

**Tests.** `CoverageStatusTest.keepsCompleteWindowsAfterRacksSendForOneWindow`; expected to fail: `takesTemplatesAsProofOfIdlenessAfterOneWindowOfRecords`.
