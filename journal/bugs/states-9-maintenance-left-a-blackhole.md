# states-9: a grant and a maintenance left a bundle only its blackholed member

**Found by** an independent model reading the fix of states-3, and confirmed on the true cabling of a random fabric. An independent model testing drains also showed it on a running node, where both requests got 200.

**How it showed.** Of three members, one was a blackhole with an alarm, and one was in maintenance or scheduled for it. The third was granted "at about 12% load", although all of the bundle's traffic would then take the blackhole.

**Cause.** There were two, and the test still failed with only the first fixed. `findImpairedRemainder` took a sibling in maintenance for a healthy one that stays. The blackhole had hardly any records, so it also counted as down.

**Fix.** A sibling that is no spare capacity counts as healthy in no case. A cable with an alarm or an advisory counts as down only if its port is, or once it has harmed no flows for four windows.

**Cost.** Without port counters, the last healthy member is refused for about 20 s after the shutdown of its impaired sibling.

**Tests.** `DrainGrantPropertyTest.noGrantLeavesABundleOnlyItsBlackholeDuringAMaintenance` failed before the fix, for both kinds of maintenance.

On a running node, the request now gets 409 and names the impaired sibling, beside a present maintenance, a scheduled one and a grant.
