# Independent faults on a switch's links got one advisory (detector G4, W67; partly fixed)

**Found** by the suite `faults`: in `simultaneous:2907`, both links of a border switch to other regions are faulty, one flapping and one with loss, and only a `switch` advisory was raised.

**Cause.** Every slow sibling voted for a common cause, however different its harm.

**Fix.** A sibling that is a cause itself votes against a common cause if the sampled outliers of the two links differ in their mean slowdown or their share of unanswered attempts (`HarmProfile`).
The two faults are named after 31 and 38 s.

**Failed.** One window's outliers were too few, and flows whose ACKs cross another faulty sibling blurred their depths: the test below did not pass, and the two faults stayed unnamed.

**Limit.** Like faults on all links give the records of a wrong seed or of a failing switch, and keep the advisory. So do unlike faults with about the same mean slowdown:
flapping beside 0.5% loss on long links kept it on two of three seeds.
The expected failure is `namesEqualFaultsOnAllUplinksOfASwitch`.

**Cost.** Not measured.

**Tests.** `SimultaneousUplinkFaultsTest`, and `simultaneous:2907` in `regressions/runs.txt`.
