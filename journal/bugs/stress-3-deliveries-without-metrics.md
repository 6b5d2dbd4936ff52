# stress-3: failing deliveries of drains appeared in no metric

**Found by** an independent model testing the API under stress.

**Cause.** Only the deliveries of the two feeds were registered with the metrics.

**Fix.** Every kind implements `Delivery`, and one method starts them all, so each counts its pending notifications and its failures.

**Test.** `DrainApiTest.countsAnUndeliveredGrantAsPendingAndFailed`.
