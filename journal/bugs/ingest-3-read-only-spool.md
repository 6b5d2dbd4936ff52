# ingest-3: a relay whose file system turned read-only discarded its intact spool

**Found by** an independent model testing the relay.

**How it showed.** The cluster was down, and a restarted relay had its backlog only on disk. ext4 was then remounted read-only. The relay skipped every
spool file, and 44,256 of 74,208 records counted.

**Cause.** The reader opened each file with `CREATE` and `WRITE`, which failed with EROFS, and took that for [damage](cluster-2-spool-read-error.md).

**Fix.** `Disk.openForReading` asks for no write access, and creates no file.

**Cost.** None.

**Test.** `SpoolFaultTest.readsAFileSystemThatRefusesWriteAccess`.
