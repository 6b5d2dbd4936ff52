# earlier-1: 5% loss on a host link had no alarm after 15 minutes

Found by an independent model that reran an earlier release's cases with other seeds.

**Cause.** The export gap of that case was not the cause. One service of the host had only the slices of long connections, which exceeded the ceiling fitted to the others. They opposed the fault by 23 to 68 nats of 2,600, so the policy took the service as spared, as by a tenant's limit.

**Fix.** Under overwhelming loss on the other services, a service without new flows does not count as spared. The alarm comes 20 s after the gap.

**Cost.** A heavy policer on all services with new flows is no longer excused by a service with only long connections.

**Test.** `SignaturePolicyTest.takesNoServiceWithOnlyLongConnectionsAsSparedByHeavyLoss`.
