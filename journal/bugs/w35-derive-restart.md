# W35: a restart of `routes derive --live` left a link down

Found by an independent model testing the route feed.

## Symptom

A link came up while the feed was down. After a restart with a slow event source, or between two late events, it stayed down in the cluster.

## Cause

Late events were dated at the watermark + 1 ms. Two runs thus dated one event differently, and two events in that millisecond cancelled without a line.

## Fix

Every event gives the same lines with the same stated time in every run. A late one takes effect after the watermark and carries
`stated_time_ms`. Writing the event's time as `time_ms` was rejected, because readers refuse a line that is over 10 s out of order.

## Cost

One optional field in `routes.jsonl`.

## Test

`RouteFeedModelTest.derivedFeedHasTheLatestLinkStatesAfterDelaysAndRestarts`.
