# A leader's probes failed with high member ids

Found by an independent model reading the code, and confirmed in the simulation: a probe of a healthy peer failed. Two such failures make a node drop that peer's vote requests.

## Cause

A leader's handshake has one bit for each member id. From about id 7,700 it filled the probe channel's queue of 1 KiB, so the probe was dropped.

## Fix

The limit is 1 MiB, as on the smallest other channel. It reserves no memory, and no format changes.

## Test

`PeerMessengerTest.probeSucceedsWithTheHighestMemberIdInTheHandshake`.
