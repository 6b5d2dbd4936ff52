# Open: a zone cut during a rolling upgrade loses records

Found by an independent model testing upgrades, on a build with a raised analysis version.

## Symptom

Two of three zones were upgraded, and the link between those two was cut. Records of their relays were `late`, and a fault was not named.

## Cause

Only the third zone reaches all relays, and it has the earlier analysis version, so it cannot own shards.

## Fix

None. Two options were considered, and neither was built:

- Another placement: no upgraded node reaches both relays.
- Activating the version only once every zone has an upgraded node: until then all roles are in the last zone, and a cut of one of its links has the same effect.

Nodes would have to forward senders' batches, which the protocol does not provide. Upgrading one node of each zone in turn avoids the state if each zone has several.

## Cost

None.

## Test

`RollingUpgradeTest.cutBetweenTheOnlyUpgradedZonesLosesNothing` is an expected failure.
