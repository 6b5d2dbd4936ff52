# W75: an unconfirmed monitoring status was never corrected

**Found by** an independent model testing receivers. A webhook that answered after 11 s stayed at `none`, and a paused Alertmanager
kept firing, after the status had returned to `ok`.

**Cause.** A status was sent only while it differed from the last confirmed one, although a receiver can process a request that times out.

**Fix.** A change is committed to a target cursor before it is sent. The present status is sent until the confirmed cursor equals the
target. A flag in the leader's memory would not have survived a failover.

**Cost.** One more log entry for each change and receiver. No format changes.

**Test.** `MonitoringDeliveryTest.webhookHearsOfLastingGapsAndOfTheirEnd`.
