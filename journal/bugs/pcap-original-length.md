# A packet slightly longer than its original length ended a capture

**Found by** an independent model testing the check for corrupt lengths. An excess of 4 bytes ended the file with status 2.

**Cause.** Any captured length above the original length counted as corrupt.

**Fix.** An excess of up to 28 bytes, a cooked header and two VLAN tags, is accepted.

**Cost.** Not measured.

**Test.** `CaptureMergerTest.readsAPacketWhoseOriginalLengthOmitsAVlanTag`.
