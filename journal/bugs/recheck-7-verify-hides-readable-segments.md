# recheck-7: `members verify` hid the readable segments behind a damaged header

**Found by** an independent model testing the recent fixes.

**How it showed.** A single analyzer had one flipped bit in a header. After `members verify`, a new member copied none of the file, and the move to it lost every window's records. The fix of [tools-11](tools-11-verify-skips-headers.md) caused this.

**Cause.** Those segments counted as missing, so that peers would supply them. They were then also missing from the list that peers copy from.

**Fix.** The node appends them again from its own content, and keeps listing them. If it cannot write them, the verification fails.

**Test.** `CopyRecoveryTest.soleAnalyzerRewritesTheSegmentsBehindADamagedHeader`.
