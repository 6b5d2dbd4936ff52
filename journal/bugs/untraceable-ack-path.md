# A flow with an untraceable ACK path counted against its data path

Found by an independent model testing the route fixes.

## Symptom

The feed wrongly withdrew the default route of a rack for 110 s. The healthy sibling of its faulty uplink got an alarm.

## Cause

Flows towards the rack were slowed on the unknown part of their ACK path, and only their data path could explain that.

## Fix

Such a flow counts only as load, like one with an ambiguous path.

## Cost

While a rack has no routes of its own, flows towards it are no evidence.

## Test

`EvidenceRetentionTest.namesNoLinkOfADataPathWhoseAckPathIsUntraceable`.
