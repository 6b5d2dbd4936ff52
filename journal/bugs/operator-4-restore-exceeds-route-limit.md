# operator-4: A restored cluster refused the routes that it held

**Found** by an independent model testing the operator's tools.

**Symptom.** An analyzer held 1.54 million routes in a quarter of its heap. After a restore, it refused the same routes for lack of memory.

**Cause.** A reset added an unknown version of every route, and each restated route then counted as new.

**Fix.** A reset only starts the device's unknown span. The entries get unknown versions when a plain line ends that span, and those that are
stated again at the same time leave none. The views of a replayed log have the same routes and unknown spans as before.

**Remains.** A takeover is one batch, so it must also fit the limit for the lines between two watermarks.

**Test.** `UnknownRoutesTest.restoreAndTheSameTablesNeedNoMoreMemory`.

**Cost.** The routing digest of a window within such a span differs from that of analysis version 11.
