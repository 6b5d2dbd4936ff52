# tools-9: commands exited with 0 although their output was not written

**Found by** an independent model testing the operator's tools.

**Cause.** `PrintWriter` and `PrintStream` hide I/O errors, and nothing asked for them, so an export to a full disk was truncated silently.

**Fix.** `Waveline.main` checks both before it exits.

**Cost.** A command whose reader closes the pipe early, such as `head`, now reports that and exits with 1.

**Test.** `LauncherTest.failsIfTheOutputCannotBeWritten`.
