# cables-3: under packet sampling, a bundle's last healthy member is granted beside a blackhole in maintenance

**Found by** an independent model testing drains on a running node.

**How it showed.** A member of a bundle dropped all flows, had an alarm and got a maintenance, but was never shut down. The drain of its only sibling was granted, on 3 of 3 seeds. An early maintenance also ended the alarm as `drained`. Without the maintenance, or under flow sampling, the drain is refused. a712c322 grants it too.

**Cause.** There are two. No harm counts during a maintenance, so `AlarmAnnotator` takes the blackhole, which has no records, for a cable that is down. `Lifecycle.hasLeftBundle` then also ends its alarm or advisory as `drained`.

**Partial fix.** `findImpairedRemainder` counts a sibling that has an alarm or an advisory and is in maintenance, unless its port is down. This can only turn a grant into a refusal. On a running node, a request at 170 s after a maintenance from 125 s now gets 409.

**Cost.** Without port counters, the last healthy member is refused after the shutdown of such a sibling until that alarm or advisory ends.

**Still open.** The alarm or advisory ended as `drained` 30 to 60 s after the start of the maintenance, and the drain was then granted, in 3 of 3 runs with the fix.

**Attempt.** A sibling in maintenance without records also counted if the window's port counters showed it up. In 3 of 3 runs, a request at about 165 s was refused and one at about 205 s was granted, probably because not every window has a counter sample. This was undone. It needs the port's state from earlier windows.

**Tests.** `DrainSafetyTest.refusesTheLastHealthyMemberWhileTheHarmOfItsSiblingIsUnknown` failed without the change to `findImpairedRemainder`. Only the runs on a node cover `Lifecycle.isImpairedInMaintenance`.
`DrainGrantPropertyTest.noGrantLeavesABundleOnlyAMaintainedBlackholeUnderPacketSampling` is expected to fail. Its drain is also granted without the maintenance, so it does not isolate this cause. Probably its blackhole is never named.
