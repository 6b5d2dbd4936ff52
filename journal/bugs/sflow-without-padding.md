# sFlow without XDR padding was refused

**Found by** an independent model testing the fix of W84. A datagram with unpadded 54-byte headers, which used to decode, was `malformed`.

**Cause.** The decoder aligned every structure to 4 bytes of the datagram.

**Fix.** The length of a standard sample includes the padding of its records, so one that is no multiple of 4 has none, and none is skipped.
An unpadded sample with several unaligned records whose lengths add up to a multiple of 4 is still read as XDR requires.

**Cost.** Not measured.

**Test.** `SflowDecodingTest.readsSamplesWithoutXdrPadding`.
