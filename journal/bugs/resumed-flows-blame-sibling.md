# Shutting down a flapping member raised an alarm on its sibling

**Found by** 80 runs of `regressions/operated-fabric.yaml`. In `operated-fabric:22000004112`, a flapping member was shut down 15 s after its alarm. Five seconds later, the healthy other member got a `flapping` alarm.

**Cause.** The flows that had stalled on the faulty member were retransmitted over the other one, and their records named it. Between switches, one window of blocked flows raised an alarm.

**Fix.** On a redundant cable, blocking needs unanswered flows, or flows that began after the fault first won. Flows that stalled elsewhere and resumed here are neither.

**Test.** That run, in `regressions/runs.txt`.

**Cost.** A flapping cable of a bundle or of a dual-homed host can wait for its next outage. It has the advisory meanwhile.
