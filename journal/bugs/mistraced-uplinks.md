# A wrong seed or route copied a fault onto a healthy uplink (detector D2 to D4; partly fixed)

**Found** with further seeds of `fault-behind-wrong-seed.yaml`.

**Cause.** Some flows that are traced over a healthy uplink take the faulty one. Once that had its alarm it was no longer compared as a sibling, and the healthy uplink got an alarm too. The same happened with a fault further along the true path.

**Fix.** An uplink that neither end reports and that is slow in its outgoing direction only is published as a set, with any fault of the same depth that its flows can reach from its switch. A set that wrong inputs
have widened is now published although it contains an alarmed link, so that a second fault is not silent.

| 40 seeds from 9,460,000, 119 faults | fdae93c | After |
| --- | --- | --- |
| False alarms | 17 | 6 |
| Alarms | 94 | 94 |
| Advisories that count as naming | 12 | 20 |
| Other advisories, mostly for the switch | 9 | 1 |

**Cost.** Of two like faults on one switch's unreported uplinks, one that harms only the upward direction gets a set. With four to six faults on tiny fabrics that happened to 5 of 186 alarms, before the bound on remote rates below.

**Failed.** Letting any earlier switch be wrong tied faults in different planes. Widening a location that already was a set merged the advisories of two faults. Without a bound on its rate, a strong fault was taken for the copy of a weak remote one.

**Open.** A wrong CRC seed or order of next hops permutes the uplinks. An upward fault then gives exactly the records of the same fault on a sibling with correct inputs, so only the alarm's caveat can say so. These are the expected failures `permuted-uplinks` and `cluster 36`.
`WrongInputsTest.receivesTheSameMessagesFromAFaultAndFromItsSiblingBehindReversedNextHops` shows it: two fabrics with one inventory and one route feed have their fault on different uplinks, and export the same bytes.
The only verdict that is right for both is a set, for every such fault of an unreported link, which [wrong-inputs.md](../decisions/wrong-inputs.md#options) rejects.
Weak copies of a remote blackhole still raise some alarms, since one window in which the rule fails is enough.

**Test.** `WrongInputsTest.raisesNoAlarmForTheUplinksOverWhichAWrongSeedSpreadsAFault`.
