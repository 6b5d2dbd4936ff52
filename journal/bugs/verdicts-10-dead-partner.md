# verdicts-10: the advisory for a dead rack switch named its healthy partner

Found by an independent model testing verdicts with dual-homed hosts.

**Cause.** The replies of such a host take an unknown path, so one uplink of the dead switch explained the blocked flows of all its links, with fitted rates above 1. Its siblings then voted as healthy, and its own conclusion lacked coverage. What it left unexplained fell to the partner.

**Fix.** `StoppedSwitches` concludes from the counts that a switch has stopped if 80% of the flows stall in each of its tiers, without the worst link of each. `FailingSwitch` then withholds the partner's advisory. Four of four seeds name only the dead switch, after 20 to 25 s.

**What failed.** Requiring two links with ten flows each in every tier missed a rack with little traffic. Bounding the fitted rates at 1 was not tried, because it changes every localization.

**Test.** `FailingSwitchesTest.namesTheDeadSwitchOfAPairAndNotItsPartner`.
