# connectors-8, operator-2, operator-7: connectors applied a scheduled topology at once

**Found by** two independent models, testing the connectors and the operator's tools. After `topology load --from-ms`
for tomorrow, errors on a renumbered port alarmed its healthy sibling, and a switch that was to be removed had unknown
routes today.

**Cause.** `/api/v1/topology/content` served only the last version, and all its readers took that as the present one.
`topology export` wrote tomorrow's files. A repeated import saw the scheduled change as a difference, and cancelled it
by loading.

**Fix.** The endpoint takes `from_ms`, and defaults to the next window. `ClusterTopology` downloads every listed version
and checks its digest, so a connector changes at the scheduled time even while the cluster does not answer. The route
connector applies the schedule before each batch. The counter connector omits a sample whose scrape and whose message
belong to different versions. An import compares with the present version, and refuses to load while one is scheduled.
The readers within the cluster select by window, and did not have the mistake.

**Cost.** A connector holds each scheduled topology in memory. A change costs each port at most one scrape. A switch
that is removed becomes unknown at the connector's watermark, about 3 s early. Imports wait for a schedule to pass. Not
measured.

**Test.** `ScheduledTopologyTest`, `CounterPollerTest.omitsASampleFromBeforeTheTopology`.

**On real processes.** Two uplinks of a leaf were swapped in a scheduled change, with a real Prometheus and a periodic import of saved LLDP
output. Both connectors were killed 25 s and 4 s before the change, and 9 s and 30 s after it. Errors from the time of the change raised one
alarm, on the new cable, and the cluster kept the scheduled topology (one run).
With real lldpd and FRR, a periodic import that was killed four times kept a scheduled removal of a host, and loaded the host's new cable
10 s after it (one run). While the cluster publishes no window, the change stays scheduled, and imports are refused.
