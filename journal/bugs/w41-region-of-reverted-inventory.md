# W41: a briefly wrong inventory ended a regional feed

Found by an independent model testing the cluster under stress.

## Symptom

`routes send --region` exited while the inventory lacked its region. After the revert, all windows waited for it.

## Cause

A region was checked against the present topology, and a refusal is final.

## Fix

The route log remembers every region that a batch has named or waited for, and those stay valid. A misspelled region is still refused.
Retrying in `routes send` was rejected, because it would not help HTTP feeds.

The same code did not wait for a region that a scheduled topology adds. It now does once a watermark passes the last window before that topology.

## Cost

Route log encoding 3; earlier ones are still read.

## Test

`RouteRequestsTest.feedOfARegionOutlivesATopologyThatOmitsIt` and `windowsOfAScheduledTopologyWaitForItsNewRegion`.
