# Malformed route input was misread or got the wrong error

Found by an independent model testing inputs, and by reading the journal.

## Symptom

`?region=r0%` advanced the watermark of the whole fabric. A truncated or binary body got 500. A line of another VRF with other kinds of next hops ended the feed, as did the route `::ffff:0:0/96`, which was taken for IPv4.

## Cause

Javalin drops a parameter that it cannot decode, two exceptions had no mapping, and fields were checked before `vrf` was read.

## Fix

Every API request with such a query gets 400, as do such bodies. Errors in the fields of a route count only in the default VRF. Routes of IPv4-mapped addresses are skipped.

## Cost

None.

## Test

`StalledConnectionsTest.refusesRoutesWithAnInvalidQueryOrATruncatedBody`, `RouteFeedTest.skipsAnotherVrfWhateverItsFields`, `skipsARouteOfIpv4MappedAddresses` and `refusesBinaryInput`.
