# A budget for attribution

## Problem

On 32 analyzers of 2 cores, a surge with an incast built a backlog of 133 s. We recorded the localizer's inputs of such a run
(seed 7000014) and replayed them. The incast's own host links were not the cause: a whole stage of core links was congested. That made
up to 182 suspects of about 750 flows, at 35 ms each. For 181 of them the counts alone already excluded an alarm.

## Options

| Option | Result |
| --- | --- |
| Fit the strongest few suspects and defer the others | Not built. A link is masked, and clears its neighbors, only after a fit has called it congested; 180 links would take 15 windows |
| Spread the fits over the owners | Not built. It adds a round, and owners have the least spare time in a surge |
| Fit a part of the sample where no alarm is possible, with one budget of 5,000 flows | A conclusion fell from 8.6 to 1.5 CPU-s. In the 21 runs of `evaluation/scenarios`, one fault was named 15 s later. With a budget of 0: three later, one lost and one false alarm |
| The same with two budgets, and thinned fits cannot establish a cause | Chosen. No change in those runs, also with budgets of 1,000 and 0 |

The first version failed because a thin sample lets the priors win. A young fault, which the counts did not yet allow an alarm, was
thus recorded as beaten by another cause, and waited for its next whole fit.

With more causes, even a fit of 24 flows took 3 ms, or 0.5 s for the 190 parallel links that a surge slowed (seed 7100002). Those that two
fits have settled are now fitted in every fourth window, beyond the 16 strongest. That changed one replayed window from 2.7 to 2.3 CPU-s,
and had no paired evaluation of its own.

## Left

- Suspects that could get an alarm have no limit besides that of sampling, 128 full samples or about 6 CPU-s. That usually lasts three
  windows: then they have an alarm, or another cause has won and they are fitted whole once in four windows.
- A fault that begins under another cause can be named up to three windows later, if over 10,000 flows share the budget.
- Attribution is now an eighth of such a window's conclusion. The rest grows with the 100,000 fetched flows: explaining them 27%,
  the candidates' sums and siblings 17%, and collecting samples 14%.
