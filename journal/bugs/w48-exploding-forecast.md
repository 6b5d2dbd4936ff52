# W48: template-only switches made the forecast infinite

Found by an independent model testing exporters. After a region's idle period, coverage stayed at 0.008 or 1.0, or the step threw on NaN and windows failed.

Cause: the volumes of idle peers decayed toward 0 (W47), the forecast divided by their sum, and a silent exporter stored the result.

Fix: an idle source keeps its volume, so the factors of its decline and its return cancel. A source follows its peers only up to the volume of the largest of them, and
the fabric beyond that. Volumes are bounded on both sides, and the regression's weights lie between 0 and 1. A volume in an older checkpoint that is NaN or above the
bound is dropped; a finite one that is too large stays until the exporter returns, is retired or times out.

Forgetting an idle source's volume was rejected on paper: its gradual return would multiply its silent peers' volumes.

Cost: none known. Tests: `CoverageStatusTest.keepsASilentVolumeThroughItsPeersIdlePeriod` and `survivesAFailoverToIdleSwitches`, and
`CoverageEstimatorTest.keepsTheFiniteVolumesOfTheFirstActivityLayout`.
