# W73: old windows were presented as the present

Found by independent models testing the verdicts and the console. With ten minutes of lag a lossy link was `healthy` while the
monitoring status was `none`. After a stall the console went on showing "Safe to drain now: Yes" and "Coverage 100.0%".

`FabricHealth` had its own rule, 60 s since the latest publication, and the drain advice and the console had none. All now use
`ClusterMonitoring.findOutages`, which the API exposes as `stale`. From a stale window there is no state, finding, drain advice or
exporter figure. The cost: 30 s after a replay has ended, its links are `unknown` and have no present advice.

Tests: `PresentStateTest.claimsNothingWhileWindowsAndRoutesLagFromTheStart`, `FabricHealthTest.derivesNoStateFromAStaleWindow`,
`ConsoleTest.showsCaveatsAndWithholdsStaleFigures`.
