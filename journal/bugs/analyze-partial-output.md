# `analyze` left results of two runs together

**Found by** independent models testing inputs and the operator's tools. On a full disk, `analyze` replaced some files and left `.partial` ones.
Without `--verdicts`, it left another dataset's `verdicts.jsonl`.

**Cause.** Each file was flushed and renamed in turn, and cleanup stopped at the first failed flush.

**Fix.** All files are flushed before any is renamed, cleanup continues after a failed flush, and earlier verdicts are deleted.
The renames remain separate system calls.

**Cost.** Not measured.

**Test.** `FullDiskTest` and `OfflineFailureTest`.
