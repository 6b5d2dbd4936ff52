# cables-3: under packet sampling, a bundle's last healthy member is granted beside a blackhole in maintenance

**Found by** an independent model testing drains on a running node.

**How it showed.** A member of a bundle dropped all flows, had an alarm and got a maintenance, but was never shut down. The drain of its only sibling was granted, on 3 of 3 seeds. An early maintenance also ended the alarm as `drained`. Without the maintenance, or under flow sampling, the drain is refused. a712c322 grants it too.

**Probable cause.** No harm counts during a maintenance, so `AlarmAnnotator` takes the blackhole, which has no records, for a cable that is down.

**Still open.** No fix was tried.

**Tests.** `DrainGrantPropertyTest.noGrantLeavesABundleOnlyAMaintainedBlackholeUnderPacketSampling` is expected to fail.
