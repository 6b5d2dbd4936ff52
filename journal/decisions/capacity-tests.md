# Tests of the missed capacity

**Problem.** known-54 to known-59 are missed rates and delays on the full fabric. A test in CI may not use a clock, so it needs a deterministic count and a bound that follows from the target.

| Bug | Test | Count | Bound | Result |
| --- | --- | --- | --- | --- |
| known-55 | `LocalizerShareTest.thirtyTwoAnalyzersDivideTheLocalizersWork` | The bytes that the localizer allocates with 32 workers, as a share of those with one | 0.32: its 2.2 s must become the 0.7 s that the other phases leave of 2 s | About 1 |
| known-57 | `LocalizerShareTest.twentyFourAnalyzersDivideTheLocalizersWork` | The same with 24 | 0.29: its 7 s must become 2 s of a window's 5 s | About 1 |
| known-58 | `SlowMachineTest.slowOwnerAddsAtMostTwoSeconds` | The simulated delay that an owner at a quarter of its speed adds | 2 s | 10 s |

The first two were replaced when the step got [partitions](partition-frame.md), since their two pods were one partition. They now count the same bytes by role on 32 pods in four regions,
and divide only the partitions' bytes among the analyzers. The bounds are unchanged. [Larger fabrics](localizer-critical-path.md#what-did-not-work) did not make them pass.

The first two show the [measured cause](where-the-time-goes.md), which is that further analyzers do not shorten the localizer's part. They would not notice a localizer that merely became three times as fast.
They do not cover the 17 analyzers that fall behind, nor does the third cover the comparison with nfcapd. Both are CPU time for each record.

## Without a test

| Bug | What was tried | Why it shows nothing |
| --- | --- | --- |
| known-54 | The step's allocations on 512 hosts, against 2.4 times those of the plain fabric, which uses 5 of the sizing's 12 cores | Dual-homed hosts and learned hashes have 5.2 to 5.8 times as many, so such a test fails. But three quarters are the localizer's, and twice the hosts add only a fifth to a third. On the full fabric, the [time goes to tracing](cost-per-record.md#what-is-left), which allocates little. A true test needs a count of traced hops, which the workers do not keep |
| known-56 | The same for five sFlow samples a second from each host | The ratio is 1.5, within the bound of 2.4. On 1,024 hosts a sample took 2 µs of the 4 µs that real time allows, so the bug does not occur at that size |
| known-59 | Nothing | The first overview runs the same code as later ones, in a JVM that has not compiled it. Browsing delays windows by sharing cores, which the simulation does not model, and it has no HTTP |
