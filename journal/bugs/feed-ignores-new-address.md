# `routes send` did not find an analyzer that had moved

Found by an independent model testing the operator's tools.

## Symptom

The only analyzer moved to another URL of `--cluster`. The feed retried the old ingest address without end, and nothing was published.

## Cause

The members were listed once.

## Fix

They are listed again while a request has been unanswered for 10 s.

## Cost

One HTTP request every 5 s during an outage.

## Test

`RouteFeedUploaderTest`.
