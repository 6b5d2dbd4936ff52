# A new command kept the old peer version

**Found by** a model that compared the changelog with the format changes. It was not run in a mixed cluster.

**Cause.** 405aae9e added command type 43, which 245aea60 cannot decode, and both builds sent handshake version 4. They could therefore share a control log.

**Fix.** The handshake has version 5, as docs/internals/control-log.md requires.

**Cost.** The upgrade from 245aea60 needs a full stop.

**Test.** `HandshakeTest.refusesPeerThatCannotApplyLargeRouteBatches`.
