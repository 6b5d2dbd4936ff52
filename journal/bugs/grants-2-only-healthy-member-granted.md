# grants-2: the only healthy member of a bundle was granted

**Found by** an independent model testing the fixes of drains.

**How it showed.** Its sibling had an alarm. With a reduced rate, the sibling then reached 119% of its real speed. With a blackhole, the bundle's traffic fell from 11 to 0.5 Gbit/s.

**Cause.** A sibling that stays in service was checked only for its load, at the inventory's speed.

**Fix.** A member without an alarm or an advisory is refused if all its working siblings have one.

**Tests.** `DrainObserverTest.refusesTheOnlyHealthyMemberOfABundle`.
