# A corrupt packet length passed as a truncated capture

**Found by** an independent model testing inputs. One flipped bit discarded 90% of a file, with a warning about its last packet and status 0.

**Cause.** Any length up to 16 MiB was trusted.

**Fix.** A pcap packet may not exceed its original length. A pcapng block must end with its length, and one that passes the end of the file
is corrupt if such a trailer occurs earlier.

**Cost.** Not measured.

**Test.** `CaptureMergerTest.distinguishesACorruptLengthFromTruncation`.
