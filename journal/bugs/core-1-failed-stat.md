# core-1: one failed `stat` erased an intact control log

**Found by** an independent model testing the cluster core.

**How it showed.** A node started while one `statx` of `control/log` returned EIO. It began with a blank log, and wrote that over the file.

**Cause.** `Files.isRegularFile`, `exists` and `isDirectory` return false for every error. `FileDisk.exists` and `list` used them, and so did the guards against
overwriting a backup, an authority, a local cluster and a data directory.

**Fix.** `FileChecks` returns false only for `NoSuchFileException`, and the product uses it everywhere. `ArchitectureTest.productMakesNoCallThatHidesAnIoError` forbids the other calls.

**Cost.** A transient error now fails the start, which the service manager repeats.

**Test.** `FileDiskTest.failedStatIsNotAbsence`.
