# verdicts-3: an impaired link in maintenance got the link in series alarmed

Found by an independent model testing the detector's verdicts. A spine link in maintenance had sampled loss, flapped, or damaged frames that its switch forwarded. The healthy link from that spine to the other pod got an alarm in 9 of 9 runs.

## Cause

`CableMonitor` and `SwitchEvidence` deleted the link's history and counter samples, which were the explanation of the neighbor's. `SampledLossMonitor` kept the lossy flows, but the link had lost its exposure.

## Fix

Histories and counter samples are kept during a maintenance. Errors and speeds that were measured in it are no evidence against the link itself, and nothing is learned from them.
At the end, the link's history is discarded together with those that show the same outages. `LossTracer` excludes lossy flows by the rule of flow records.

## What failed

Histories of named links were spared at the end, but a link counted as named even if its conclusion was suppressed. The neighbor was alarmed in the first window after the maintenance.

## Cost

Links in maintenance can take half of the 2,048 histories, and their ports share the table of tracked ports.

## Test

`PlannedWorkTest.sampledImpairmentInMaintenanceDoesNotBlameTheLinkInSeries`, and `ForwardedErrorsTest.linkInMaintenanceStillExplainsTheErrorsThatASwitchForwards`.
