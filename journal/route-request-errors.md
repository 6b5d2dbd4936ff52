# Malformed route input was misread or got the wrong error

Found by an independent model testing inputs, and by reading the journal.

## Symptom

`?region=r0%` advanced the watermark of the whole fabric. A truncated or binary body got 500. A line of another VRF with other kinds of next hops ended the feed.

## Cause

Javalin drops a parameter that it cannot decode, two exceptions had no mapping, and fields were checked before `vrf` was read.

## Fix

Every API request with such a query gets 400, as do such bodies. Errors in the fields of a route count only in the default VRF.

## Cost

None.

## Test

`StalledConnectionsTest.refusesRoutesWithAnInvalidQueryOrATruncatedBody`, `RouteFeedTest.skipsAnotherVrfWhateverItsFields` and `refusesBinaryInput`.
