# W52 and W53: baselines learned faults

**Found** by an independent model testing verdicts. Of 16 faults that grew for two hours, 15 were never named. Nor was loss during or after 850 s of an incast or of a slow host.

**Cause.** Baselines and host offsets remember 100 windows, and nothing bounded what they learn. A frozen baseline also began to learn after 100 windows of congestion.

**Fix.** `ReferenceBaselines` keeps the earlier baseline of each link that departs from it, and restores it when the departure is large enough to be named, or when the learned cause ends. Inference then sees a step, and needs no new rule. Each restoration raises the limit, so a drift is examined a logarithmic number of times. The neighbors on the slow flows' paths have learned the same flows, and are restored too. Windows with a full queue or without coverage no longer count toward the end of a freeze.

Two designs were rejected without being built. A longer memory only moves the failure to slower ramps. A baseline that is always capped by its reference would keep every small lasting drift a candidate, with a trial for a false alarm in each window.

**Cost.** The checkpoint has a new section, with 4 bytes for each host and about 90 for each link with an excess. A link whose queue stays full is listed under `congestion` for as long. A slow drift of a healthy host by a factor of 2 is now attributed once, like a step.

**Test.** `BaselineMemoryTest`.
