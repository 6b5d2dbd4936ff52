# states-3: two grants left a bundle only its blackholed member

**Found by** an independent model testing the second fixes of drains.

**How it showed.** Of three members, one had an alarm and one an unused grant. The third was granted.

**Cause.** The fix of grants-2 took the granted sibling for a healthy one that stays.

**Fix.** A granted sibling does not count. [Nor does one in maintenance](states-9-maintenance-left-a-blackhole.md).

**Tests.** `DrainSafetyTest.refusesTheLastHealthyMemberBesideAGrantedAndAnImpairedOne`.
