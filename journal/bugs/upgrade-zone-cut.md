# A zone cut during a rolling upgrade lost records (upgrade-zone-cut)

Found by an independent model testing upgrades, on a build with a raised analysis version.

## Symptom

Two of three zones were upgraded, and the link between those two was cut. Records of their relays were `late`, and a fault was not named.

## Cause

Only the third zone reaches all relays, and it has the earlier analysis version, so it cannot own shards.

## Fix

A sender that has not reached an owner for 9 s tunnels through another node. Exclusion, which costs no forwarding, comes first at 7.5 s, and the sender would expire at 12 s.

Rejected:

- Another placement: no upgraded node reaches both relays.
- Activating the version only once every zone has an upgraded node: until then all roles are in the last zone, and a cut of one of its links has the same effect.

## Cost

The optional frame Tunnel. Tunneled records cross two links, and the event loop of the node between them. Senders that do not use the frame are affected as before.

## Test

`RollingUpgradeTest.cutBetweenTheOnlyUpgradedZonesLosesNothing`, `longCutLosesNothingWithAnyLeader` and `relaysConnectDirectlyAgainAfterTheCut`.
