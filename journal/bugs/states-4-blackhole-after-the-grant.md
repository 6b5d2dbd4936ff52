# states-4: a blackhole that begins after the grant passes for a drain

**Found by** an independent model testing the second fixes of drains.

**How it showed.** A host's lossy cable was granted, and then dropped all that the host sent. Its drain was `drained` before the shutdown. A cable that returned from its repair with such a blackhole stayed `drained`.

**Cause.** Only the windows before the grant tell a drain that its cable can lack records while in service.

**Fix.** Open. Waiting for quiet windows on every cable with an alarm covered this, but hid short drains (grants-5). Telling stalled flows from late slow ones has not been tried.

**Tests.** `DrainObserverTest.takesNoBlackholeThatBeginsAfterTheGrantForADrain` is expected to fail.
