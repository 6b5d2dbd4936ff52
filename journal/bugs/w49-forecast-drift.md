# W49: a silent exporter's volume drifted to its peers' mean

Found by an independent model testing exporters. After 30 minutes, true coverages of 0.89 and 0.98 were published as 0.95 and 0.91.

Cause: noise in the peers' recent volumes gave their mean a positive weight in every forecast, and forecasts were learned as observations.

Fix: the regression distributes only the peers' actual change, as a factor or as an equal amount. An unobserved long-term volume is only scaled with the sum of its
peers', and the recent one returns to it by 0.5% a window. With 2%, the existing test of an incast was 1.9 points off.

Cost: none that the suites show. Mean absolute error in points, windows beyond 2 points and the worst, for W45 to W49 together, on seeds from 101 on:

| Cases | Windows | d35e9d7 | Fixed |
| --- | --- | --- | --- |
| `coverage`, 4 seeds | 768 | 0.05, 1, -2.3 | 0.05, 1, -2.1 |
| `events-with-partial-data surges drains`, 3 seeds | 816 | 0.11, 9, +7.9 | 0.12, 10, +7.4 |

Test: `CoverageStatusTest.keepsASilentVolumeForHours`.
