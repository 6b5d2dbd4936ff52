# `replay` never ended if scheduled settings raised the route margin

Found by an independent model testing the operator's tools.

**Cause.** Its last routes passed the last window by the margin of the first unpublished window, which was too little for the later settings.

**Fix.** Nodes report the largest margin of the present and the scheduled settings.

**Cost.** Not measured.

**Test.** `PipelineTest.tellsSendersTheRouteMarginOfScheduledSettings`.
