# W52 and W53: baselines learned faults

**Found** by an independent model testing verdicts. Of 16 faults that grew for two hours, 15 were never named. Nor was loss during or after 850 s of an incast or of a slow host.

**Cause.** Baselines and host offsets remember 100 windows, and nothing bounded what they learn. A frozen baseline also began to learn after 100 windows of congestion.

**Fix.** `ReferenceBaselines` keeps the earlier baseline of each link that departs from it, and restores it when the departure is large enough to be named, or when the learned cause ends. Inference then sees a step, and needs no new rule. Each restoration raises the limit, so a drift is examined a logarithmic number of times. The neighbors on the slow flows' paths have learned the same flows, and are restored too. Windows with a full queue or without coverage no longer count toward the end of a freeze.

Two designs were rejected without being built. A longer memory only moves the failure to slower ramps. A baseline that is always capped by its reference would keep every small lasting drift a candidate, with a trial for a false alarm in each window.

After an incast, its sampled flows still delayed the alarm by 55 to 120 s. A link's evidence is now discarded two export latencies after the load that filled it is gone.

With a limit of one octave for offsets, two healthy hosts that drifted by factors of 2.5 and 3 got 8 advisories in one run of 85 minutes among other events. With 1.6 or 2 octaves, the same drifts alone got none in two runs. But 2 octaves named a growing latency on a host link only at three times the size, so the limit is 1.6.

**Core links.** A delay that grew to 0.06 ms in 20 minutes was never named, and as a step within 45 s. Its departure stayed at 0.09 nats, for three reasons. The reference was taken only once the
excess was significant, at a mild rate of 0.121 instead of 0.106. The null model's tolerance had learned the fault too. And the factor of 1.25 for drift covered the rest.
Parallel links drift together, so `ParallelBaselines` compares a core link with their median, at a tolerance of 1.07. In a trial against the fabric's rate, a limit of 0.4 nats named the ramp 185 s after it had reached its size, and 0.15 nats 55 s before. The limit of 0.15 was chosen on that test.

**Still open.** A ramp is named later than a step. Host links are [audited](host-audits.md). Links between regions are compared with their parallel links too; a longer one keeps the rates that its reference certainly had. A delay that grows to 0.1 ms is named there, and one of 0.06 ms is not, although it is as a step. The following figures are from before the comparison with parallel links. In the two-hour ramps on 96 hosts, three of four faults got an alarm within 30 s as steps of the size reached after 58 minutes, but only after 75 to 77 minutes as ramps. The baseline that measures the departure lags, and in a small fabric the peer groups probably absorb a part of the fault. A limit of 0.4 nats instead of 1.5 named two faults 5 to 6 minutes earlier, one 6 minutes later and one not within the run, and was dropped.

**Between regions, a further attempt failed.** In the ramp to 0.06 ms the baseline is restored, and the score passes the threshold. "Normal variation" then stays possible, because healthy parallel links do not remove the tolerance of 1.25 between regions.
Removing it there names the ramp. But of seven healthy links that were 0.02 to 0.1 ms longer than their parallel links from the start, one then got an alarm after 24 minutes, against none. Its baseline had been restored to theirs. The change was left out.

**Cost.** The checkpoint has a new section, with 4 bytes for each host and about 90 for each link with an excess. A link whose queue stays full is listed under `congestion` for as long. A slow drift of a healthy host by over a factor of 3 is now attributed like a step, and can get an advisory.

**Test.** `BaselineMemoryTest` and the scenario `long-memory`; `OpenMemoryBugsTest` for what is open.
