# No analyzer started with a `noexec` temporary directory

**Found by** an independent model testing the operator's tools: `UnsatisfiedLinkError` for zstd.

**Cause.** zstd and Netty extract their native libraries to `java.io.tmpdir` at each start.

**Fix.** The build extracts them beside the jar, the archive has them in `lib/native`, and the launcher sets `java.library.path`.
The unpacked archive grows by 4 MB.

**Cost.** Those 4 MB. The start time was not measured.

**Test.** `LauncherTest`, with a temporary directory that does not exist, since mounting needs root.
