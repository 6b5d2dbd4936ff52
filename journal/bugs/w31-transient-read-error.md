# W31: a transient read error hid intact blobs

Found by an independent model testing the cluster core. After 3 s at the limit of open files, 8 of 12 verdicts got 503 until a
restart.

## Cause

Any `IOException` marked a blob as damaged, and it was never read again. Segments were forgotten in the same way.

## Fix

Such a blob or segment counts as missing for repair, but each request reads it again.

## Cost

None.

## Test

`LocalBlobsTest`.
