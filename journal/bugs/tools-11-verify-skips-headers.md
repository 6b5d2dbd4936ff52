# tools-11: `members verify` did not read segment headers

**Found by** an independent model testing the operator's tools.

**How it showed.** One bit flipped in the first header of a segment file. `members verify` approved the removal of the other member, and the next restart lost all records of that file.

**Cause.** The verification read contents at the offsets in memory. Only a start read the headers, and it stops at the first bad one.

**Fix.** `SegmentLog.verifyFile` also scans the file as a start would. Entries that the scan does not reach are appended again from their own content, and the file gets no further entries. The first fix had them fetched from peers, which caused [recheck-7](recheck-7-verify-hides-readable-segments.md).

**Rejected.** Rewriting the header in place can corrupt a file that retention is recycling at that moment.

**Cost.** The periodic verification reads each header too.

**Test.** `CopyRecoveryTest.verificationRepairsTheSegmentsBehindADamagedHeader`.
