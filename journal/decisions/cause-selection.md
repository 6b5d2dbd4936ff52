# Choosing among causes

## Problem

One fault raises the outlier rate of every link that shares its flows, and a small fabric can have 25 faults at once.

## Order of the causes

The first version ordered candidates by their accumulated evidence as the only cause, and tested each given those before it. A spine link that carried
the flows of one large fault came second, and took the evidence of two small faults behind it: it was alarmed, and they took 51 and 91 s. Greedy
selection by conditional gain, followed by refitting, removed that alarm and named the smaller one in 21 s. In the same change, which also brought the
mixture likelihood, pooled tails and concurrent load, false alarms fell from 18 to 8 and clear faults over 25 s from 22 to 16 of 133. Refitting by
itself gains little (detector-ablations.md).

The margin over another link was first the difference of their evidence as the only cause. A link with a fault of its own then blocked its neighbors.
It is now the gain of fitting the other link in the candidate's place.

## Switches

Making each switch a cause of its own was rejected on paper: a switch contains its links, so it either absorbs two real faults or loses to its
busiest link. Instead a link is compared with its siblings, without the flows that they share and without those that have much evidence themselves.
This prevents 7 false alarms and costs 4 clear faults of 153, all between regions, where a switch has only two such links and both had faults.
Trimming siblings by any evidence selected by chance and let rack links be alarmed behind an opaque spine; it now takes 25 nats.

Comparing with all links between the same regions removed 4 false alarms in surges, but hid 3 clear faults. It now applies only in a surge.

## Services and peers

Counting only each flow's share of the excess made the other services' chance outliers look like evidence: 7 false alarms in about 420 slow-service events.
Raw counts against their expectation, and a required proportion, left 2, both apparently with a second slow service on the host. A test for two slow
services removed those and delayed a latency fault by 30 s, so it was narrowed, and they are back.

Removing the busiest host's flows blocked faults on the uplinks of racks with one busy host. A host is already a competing link, so the test now
removes pairs of hosts.

## Opaque hashes

A flow spread over 16 links counts 1/16 on each, and a screen that takes such counts as Poisson sees a sixteenth of the evidence. The true link entered
the watchlist late, and the exactly known links behind it were alarmed. With squared weights in the summary and the reports of later switches, the case
with export at every hop went from 2 of 4 clear faults and 3 false alarms to 7 of 7 and none (two seeds instead of one).

## Second design: evidence that tells two explanations apart

The first design missed its targets beside real faults: 14 false alarms in 360 runs of `faults`, 19 in `exporters` and 8 on the links of
24 failing switches. We dumped every candidate's fit and gate figures for each window of about 60 failing runs and sorted them by kind.
Figures are on tuning seeds, and mostly on runs chosen because they failed, so they show that a kind is fixed and not how common it is.

The first step changed five things at once, so their own gains are known only from the runs of each kind. On 31 failing runs it took false
alarms from 19 to 3 and alarms on failing switches from 4 to 0, and named 86 instead of 88 of 110 faults; the loss was all behind opaque hashes.

| Kind | Diagnosis | Change | Result |
| --- | --- | --- | --- |
| A link between regions beside a flapping spine link | One fault puts local flows into the severe band and remote flows into the medium band. Rates by band left the remote flows unexplained | A cause also explains adjacent bands, in the shape of the tested link's excess | `short-flaps`, 5 runs: 3 false alarms to 0, 23 to 26 of 28 named |
| A link whose flows another cause explains kept a score | The mixture let a fault hurt flows that were hurt already, at no cost for the normal ones. With half of the flows explained, every hypothesis gained | The missing factor (1 - hurt probability) | Not measured alone |
| Two links with nearly the same flows | The margin was 3% of a gain that the shared flows dominate. 1,450 nats of exclusive evidence in 58,000 did not count | The margin is the gain that remains when the rival is the cause | The runs of this kind are named |
| The better link never took over | Refitting one cause at a time cannot move flows between two causes, and priorities fix the order | An exchange at 6 nats of advantage | Not measured alone |
| Opaque siblings of an alarmed link | Masking removed the flows that certainly cross the link, so its rate for the possible ones was fitted at half | No masking behind opaque hashes; tolerance 1.7 for possible hops | `opaque-every-hop`, 24 runs: 7 false alarms to 0, but 86 to 78 of 108 named |
| The same change hid second faults | Interfaces narrow only data paths, so any link's ACK channel could explain all its siblings | The ACK rate is bounded by the data rate | 50 to 51 of 73 on 16 hard runs |
| A tie that vanished by chance | A tied link has no score, left the watchlist and was not compared, which counted as margin | Tied links stay; a new opaque rival is assumed to have been as good before | Not measured alone |
| A slow host blamed for a core blackhole | Flows that a slow host masked could not be explained by any other cause | Causes explain masked flows | One false alarm of the independent generator |

### Switches, again

The pooled rate of the siblings in one tier failed both ways: one sibling with a stronger fault blocked a link, and trimming such siblings
let a failing switch through. Each sibling now has its own sum, and all tiers vote. What went wrong on the way:

- Subtracting the outliers that other causes explain from a sibling's count left noise of the size of the signal, because a large cause
  is fetched as 128 flows of thousands. The sibling's own conditional fit has no such subtraction.
- A link that is not on the watchlist has no fit, and a fault on 6% of all flows raises the screen's rates, so such links had a large
  "unexplained" excess. They are now compared with the window's rate over all hosts. This restored 3 faults in 10 runs.
- With faults on 2 of a rack's 4 uplinks, every other link of the rack is slow through them. Found by a unit test, not by a suite.
  A sibling that is no cause itself is now judged by the flows that avoid the causes in the candidate's tier.
- In the window in which a failing switch recovered, the bands were mixed, one sum flipped from -24 to +24, and 3 links were alarmed.
  A sum now rises by 12 nats a window at most.
- The candidate's rate is biased upward by its selection, so the siblings of a sparse failing switch looked healthy. It is now taken
  one standard error lower. That removed the independent generator's alarm on a failing switch (seed 79).
- Two one-way faults into a border switch were blamed on its two links out of it. The siblings had been compared in the same direction
  relative to the switch; those on the other side are now compared in the direction that continues the candidate's.
- Replacing "the uplinks of this switch" by "all parallel links" lost the protection against a misstated hash, under which one fault slows
  all uplinks of one switch. Both votes are now taken.

### Flows that left a faulty link

After a route change moves flows off a blackhole, they back off for up to a minute, and their next slices begin after the change and have an
exact path. This raised the 4 false alarms in 176 runs of `faults`, and probably the 3 in 6 runs of `closed-loop`. The localizer now traces
the deep outliers of new causes at eight earlier times.

Under 100 changes a minute the blackhole itself can stay unknown, since all its flows are ambiguous. A wrong guess was that resumed flows lack
the SYN flag: a flow that stalled in its handshake has it, and the false alarm only moved by 30 s. Comparing the links that the severe outliers
have left with those that the mild outliers have left removed it.

### Light loss below a funnel

Loss of 0.2% slows only the flows between regions. The link above the faulty one carried only such flows, so it fitted better, and was
alarmed in 1 of 24 runs with sFlow. A rival's rate is now scaled by its share of such flows, estimated from its mild outliers.

### Closing alarms

Routes can avoid a link while its own switch still has a route over it. Its alarm was then closed as recovered after 90 s without any flow
(4 times in 6 runs of `closed-loop`; now 0). A fault that grew weaker than the hypothesis that named it could also be closed, so an alarm
now keeps its own sums over all hypotheses.

### Faults at start-up

A core link without a baseline had to be 8 points above the fabric's rate. Its parallel links carry the same traffic and can replace the
baseline: 10 to 12 of 16 faults named in 6 runs. Links between regions are left out, since their lengths differ.

### A failure: severe outliers by themselves

A rack link that flaps during a pod-wide slow service stays a suspect, since its siblings have as many medium outliers. Comparing siblings in
the severe band alone, once the link has 30 such outliers, did not name it: the service makes severe outliers too. It was removed again.

### A blackhole next to heavy churn

With 100 route changes a minute in its pod, a blackhole on one of a rack's two uplinks hurt 23,000 flows and was missed, and the other uplink
was alarmed (1 of 12 fresh runs of `route-churn`). Its flows last seconds, and their spans were widened by 15 s for backoff, so nearly all had
an ambiguous ACK path and were discarded. A stalled record needs no such widening, since all its packets were lost during its own span. That
alone made the link visible but changed no verdict: the discarded flows still counted as exposure of the stalled band, so 61 stalled flows of
61 looked like 61 of 824. The fit now estimates the tested flows from the link's usual share of scored records. On 36 runs of `route-churn`,
`blackhole` and `few-flows`, both together removed that false alarm and named 185 instead of 182 of 208 faults.
