# retest-4, retest-5: a faulty link was `verified`

**Found by** an independent model testing the fix of duty-1.

**How it showed.**

- retest-4: bulk flows filled a returned link, which then lost 1.5%. It was `verified` on its first three windows. a712c322 called 7.3% slow flows healthy against 0.8%.
- retest-5: under sFlow, a link that dropped a fifth of its flows got "no slow flows of its own. Undo it", and was `verified` after its return.

**Cause.** Uncounted windows counted toward the 90 s of healthy flows. The allowed excess was a quarter of the former one, however large. The lack of slow packet samples was taken for health.

**Fix.** The counts state their uncounted windows, and whether they are of sampled packets. The allowed excess is at most 5 points. Under packet sampling, a link without slow flows before its drain is `inconclusive`, and `unverified` after its return. Counts without these fields keep the former rules, so earlier entries replay unchanged.

**Tests.** `DrainVerifierTest.verifiesOnlyWhatTheCountedWindowsShow` and `takesNoLackOfSlowPacketSamplesForHealth`.

**Cost.** If any switch samples packets, the drain of a healthy link is no longer advised to be undone, and its return is not `verified`.
