# The third site kept all shards after a cut had healed (cluster 26)

Found by the black-box checker on three sites.

## Symptom

At 4M records/s, two sites stayed idle for the 150 s until the next failure.

## Cause

Large shards were never moved while the owners kept up, whatever the gain.

## Fix

They move if that reduces the cost of the placement by a factor of 2.2. One site of three has a cost of 3 or more.

## Cost

One more attempt, with a resend of the open windows, after each cut. It was not measured on real machines. During the cut the third site carries all load by design (site-links.md).

## Test

`AttemptPlannerTest.largeShardsReturnFromTheThirdSiteAlthoughItKeepsUp`.
