# A corrupt relay file kept its node from starting

Found by an independent model testing recorded client histories.

**Symptom.** With the first sector of its files overwritten, a node with an embedded relay exited with "unsupported spool format version 165".

**Cause.** No checksum covers the version bytes, so damage was taken for a newer format.

**Fix.** A state file with another version byte is ignored and learned again. The spool's version is also kept in a state file, and an unknown one in a chunk is refused only
if that file is absent or names another version. Otherwise the damaged file is skipped and counted as dropped.

**Cost.** The spool's version is kept in one more state file. Speed was not measured.

**Test.** `RelayTest.startsAlthoughTheBeginningOfEveryFileIsCorrupt`.
