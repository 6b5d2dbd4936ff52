# W30: an unknown outcome was answered with 409

Found by an independent model testing the operator's tools. A removal that timed out got the status of a refusal, and took effect
later.

## Cause

The control log reported both as a string.

## Fix

`ChangeFailure` tells them apart, and an unknown outcome gets 503, on which the command tries the next node.

## Cost

None.

## Test

`MembershipChangeTest.distinguishesRefusalFromUnknownOutcome`.
