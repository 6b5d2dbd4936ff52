# W37: a Routes frame without a watermark advanced the watermark

Found by an independent model testing the ingest protocol.

## Symptom

Text that HTTP refuses was acknowledged on the ingest port, and closed windows.

## Cause

Each transport had its own loop over the batches, and one lacked the check. The time of the last update then served as the watermark, as in a file.

## Fix

Both call `RouteFeedReader.readRequest`.

## Cost

Such a frame is refused, as is one with over 100,000 watermarks.

## Test

`RouteFeedTest.requestMustEndWithAWatermark`.
