# `analyze` did not start with `-Xmx256m`

**Found by** an independent model testing inputs: "Unable to use AOT cache".

**Cause.** The launcher's young generation of 256 MiB left no old generation for the cache's objects.

**Fix.** That size is not set with an `-Xmx` below 1,000 MiB. A machine with under about 400 MB needs such an `-Xmx`.

**Cost.** Not measured.

**Test.** `LauncherTest.smallHeapKeepsAnOldGeneration`.
