# Journal

Each file describes the code at the time of writing. The manual in docs/ describes it today.

## Decisions

- [Acknowledge at commit, and keep records out of consensus](decisions/acknowledge-at-commit.md)
- [Admission in capture time](decisions/admission.md)
- [Further controls for the alarm policy](decisions/alarm-controls.md)
- [Alarm delivery and the console](decisions/alarm-delivery.md)
- [Alarms by signature](decisions/alarm-policy.md)
- [Alarms from positive tests](decisions/alarms-from-positive-tests.md)
- [Analysis versions](decisions/analysis-versions.md)
- [The speed of `analyze`](decisions/analyze-speed.md)
- [A budget for attribution](decisions/attribution-budget.md)
- [Attribution by mechanism](decisions/attribution.md)
- [The backlog on a redundant fabric](decisions/backlog-on-redundant-fabrics.md)
- [Skipping the oldest part of a backlog](decisions/backlog.md)
- [Backup, restore and mutes](decisions/backup-and-mutes.md)
- [Baseline: the first commit that worked end to end](decisions/baseline.md)
- [The black-box checker](decisions/black-box-checker.md)
- [Moving and deleting blobs](decisions/blobs.md)
- [Drains cost a bounded time, and requests none of a window's](decisions/bounded-drain-work.md)
- [Bounded inference](decisions/bounded-inference.md)
- [Bundles and hosts with several links](decisions/bundles-and-multihomed-hosts.md)
- [Tests of the missed capacity](decisions/capacity-tests.md)
- [Choosing among causes](decisions/cause-selection.md)
- [Review of the checks that changed since d35e9d7](decisions/changed-checks.md)
- [Port counters are checked before any rule reads them](decisions/checked-port-counters.md)
- [Simulating the whole cluster](decisions/cluster-simulation.md)
- [The record loop, fourth round](decisions/column-unpacking.md)
- [The cost of compilation in `analyze`](decisions/compilation-cost.md)
- [Confirmed advisories that page](decisions/confirmed-advisories.md)
- [Telling congestion from a fault](decisions/congestion-or-fault.md)
- [Misses and false alarms on links between switches](decisions/core-links.md)
- [What the analysis of a window costs in a cluster](decisions/cost-of-a-window.md)
- [What the fixes cost in analysis time](decisions/cost-of-fixes.md)
- [The cost of a record, sixth round](decisions/cost-per-record.md)
- [Coverage is measured up to a horizon](decisions/coverage-horizon.md)
- [Estimating coverage](decisions/coverage.md)
- [The path from UDP to the workers](decisions/data-path.md)
- [Decoding speed](decisions/decode-speed.md)
- [Deferred fits](decisions/deferred-fits.md)
- [Which throughputs count as slow](decisions/density-ratio-levels.md)
- [Stating the smallest loss that would be named](decisions/detectable-loss.md)
- [What each part of the detector gains](decisions/detector-ablations.md)
- [Three rounds, and what crosses the network](decisions/detector-rounds.md)
- [Stages of the detector without a package cycle](decisions/detector-stages.md)
- [Empty, old and corrupt disks](decisions/disk-fencing.md)
- [Granting and verifying drains](decisions/drain-grants.md)
- [Removing an input gains no grant](decisions/drain-inputs.md)
- [A drain is safe only with proof](decisions/drain-proof.md)
- [Only a statement advances a drain](decisions/drain-states.md)
- [Accuracy figures of earlier versions](decisions/earlier-accuracy-figures.md)
- [In a tie between analyzers' clocks, the earlier one counts](decisions/earlier-clock-in-a-tie.md)
- [Records per CPU-second, third round](decisions/efficiency.md)
- [Erasure codes for checkpoints and segments](decisions/erasure-codes.md)
- [The oracle](decisions/evaluation-oracle.md)
- [Every analyzer votes, and how 1,000 voters elect a leader](decisions/every-analyzer-votes.md)
- [Evidence against a full queue](decisions/evidence-against-a-full-queue.md)
- [Evidence under unknown routes](decisions/evidence-under-unknown-routes.md)
- [A command founds a cluster](decisions/explicit-founding.md)
- [Learning each exporter's behaviour](decisions/exporter-models.md)
- [A trial of the guide to adding a cause and a connector](decisions/extension-trial.md)
- [Failing switches](decisions/failing-switches.md)
- [Making the false-alarm rate measurable](decisions/fast-false-alarm-evaluation.md)
- [Performance before analysis on arrival](decisions/first-release-figures.md)
- [Learning the hashes of opaque switches](decisions/hash-learning.md)
- [Load that unusual exporters hide](decisions/hidden-load.md)
- [History in pages outside the snapshot](decisions/history-pages.md)
- [A host's own counters as evidence](decisions/host-counters.md)
- [Hosts that are slow by themselves](decisions/host-variation.md)
- [Alarms without present evidence](decisions/inconclusive-alarms.md)
- [Scenarios written without reading the detector](decisions/independent-scenarios.md)
- [The cost of a record from the socket to the worker](decisions/ingest-cost.md)
- [Bounded ingest memory without deadlock](decisions/ingest-memory.md)
- [Importing the inventory](decisions/inventory-import.md)
- [JVM options for nodes, relays and batch commands](decisions/jvm-options.md)
- [Reading export from Kafka](decisions/kafka-connector.md)
- [Kafka: the broker's append time bounds the watermark](decisions/kafka-one-clock.md)
- [The lagged model, and work on arrival](decisions/lagged-model.md)
- [Reported losses on the way to the cluster that are intended](decisions/limits-of-delivery.md)
- [Reported limits of inputs, states and credentials](decisions/limits-of-inputs.md)
- [Link partitions, sparse tables and deferred learning](decisions/link-partitions.md)
- [`routes derive --live` begins with snapshots](decisions/live-derivation.md)
- [The load generator](decisions/load-generator.md)
- [The localizer's fixed cost, and what sharding by pod would gain](decisions/localizer-cost.md)
- [The localizer's critical path](decisions/localizer-critical-path.md)
- [Maintenance as an input of the step](decisions/maintenance.md)
- [The normalized message](decisions/message-format.md)
- [Running MicroRaft on the event loop](decisions/microraft.md)
- [Module layout](decisions/module-layout.md)
- [Which links can raise an alarm](decisions/monitoring-status.md)
- [Naming a fault that is probable but has not won](decisions/naming-probable-faults.md)
- [Node start](decisions/node-start.md)
- [What the on-call engineer sees](decisions/on-call.md)
- [One deterministic step per window, as rounds on opaque bytes](decisions/one-step-per-window.md)
- [Tracing behind opaque hashes](decisions/opaque-hashes.md)
- [A simulated week of operations](decisions/operations-suite.md)
- [A doubtful template decodes nothing](decisions/outdated-templates.md)
- [Overload: sample, then skip windows in runs](decisions/overload.md)
- [Faults under packet sampling](decisions/packet-sampling.md)
- [Parallel fits of one suspect](decisions/parallel-fits.md)
- [A blob for each reducer, and the checkpoint manifest](decisions/partition-blobs.md)
- [The frame of a partitioned step](decisions/partition-frame.md)
- [Windows that stop the cluster](decisions/poison-windows.md)
- [Port counters from Prometheus](decisions/polled-counters.md)
- [The promises of the manual, against those of d35e9d7](decisions/promises-after-the-redesign.md)
- [What we took from published localizers](decisions/published-methods.md)
- [A queue or a fault on a host link](decisions/queue-or-fault.md)
- [A lab of real TCP](decisions/real-tcp-lab.md)
- [The record loop, fifth round](decisions/record-loop-limits.md)
- [The record loop and the trace sample](decisions/record-loop.md)
- [The records of multihomed hosts](decisions/records-of-multihomed-hosts.md)
- [Reducers at full size](decisions/reducers-at-full-size.md)
- [Reducers and the exchange of counts](decisions/reducers.md)
- [The redundant fabric at full size](decisions/redundant-fabric-at-full-size.md)
- [The relay](decisions/relay.md)
- [A restore supersedes the events that it lost](decisions/restore-event.md)
- [Review of the drain, coverage, partition and input tests that changed for analysis version 16](decisions/review-of-other-tests-changed-for-version-16.md)
- [Review of the alarm tests that changed for analysis version 16](decisions/review-of-tests-changed-for-version-16.md)
- [Known limits of route feeds and capacity](decisions/route-and-capacity-limits.md)
- [How the route connector knows that its routes are current](decisions/route-connector.md)
- [Deriving routes from the topology](decisions/route-derivation.md)
- [A route feed for 647M routes](decisions/route-feed-at-full-size.md)
- [The route feed states snapshots, unknown spans and its writer](decisions/route-feed-statements.md)
- [When windows stop waiting for a route feed](decisions/route-feed-timeout.md)
- [The inventory divides the switches between route writers](decisions/route-writer-scope.md)
- [Routing history and compiled tables](decisions/routing-tables.md)
- [Comparing cables under packet sampling](decisions/sampled-cables.md)
- [Loss from sampled headers](decisions/sampled-headers.md)
- [A second independent generator](decisions/second-generator.md)
- [Storing three copies cheaply](decisions/segment-copies.md)
- [When to stop waiting for a sender](decisions/sender-timeouts.md)
- [The sender](decisions/sender.md)
- [The cost of the sending side](decisions/sending-side.md)
- [Runs on separate machines](decisions/separate-machines.md)
- [Seven days of link states](decisions/seven-day-archive.md)
- [sFlow leases](decisions/sflow-leases.md)
- [The sFlow history in the count query](decisions/sflow-query.md)
- [Naming faults from sFlow samples](decisions/sflow-samples.md)
- [Placing shards](decisions/shard-placement.md)
- [Sharing the fits of alternatives](decisions/shared-alternative-fits.md)
- [Routing histories of shared prefix sets](decisions/shared-prefix-sets.md)
- [What the simulator models, and how](decisions/simulator-model.md)
- [Simulator speed](decisions/simulator-speed.md)
- [Stalls with a majority reachable](decisions/site-links.md)
- [Copies within a site](decisions/site-local-copies.md)
- [Telling a slow service from a host's link](decisions/slow-service-or-fault.md)
- [Slow work or a slow node](decisions/slow-work-or-slow-node.md)
- [Where to read SONiC's routes](decisions/sonic-routes.md)
- [Stage times in the product](decisions/stage-times.md)
- [Stalled flows: a blocked link, or the host](decisions/stalled-flows.md)
- [Analysis on arrival, on separate machines](decisions/streaming-cluster.md)
- [Delay and recovery in a surge](decisions/surge-recovery.md)
- [Tracing fewer records in a surge](decisions/surge-sampling.md)
- [Packet deficits and port counters](decisions/switch-counts.md)
- [Checking relays, route feeds and webhooks on three sites](decisions/three-site-check.md)
- [Tracing speed](decisions/tracing-speed.md)
- [Runtime and transport](decisions/transport.md)
- [Doubt makes the load unknown](decisions/unknown-load.md)
- [False alarms on ten kinds of events that the detector was not tuned on](decisions/unseen-events.md)
- [Held-out kinds of operations](decisions/unseen-kinds.md)
- [The other disks are verified before one is replaced](decisions/verify-disks-before-a-replacement.md)
- [VXLAN between switches](decisions/vxlan-between-switches.md)
- [Where a window's time goes](decisions/where-the-time-goes.md)
- [The fixed cost of a window](decisions/window-cost.md)
- [From watermark to publication](decisions/window-latency.md)
- [The cluster's side of work on arrival](decisions/work-on-arrival.md)
- [The worker's cost for a record](decisions/worker-cost.md)
- [Wrong inventories and routes](decisions/wrong-inputs.md)

## Bugs

- [absent-restore: the documented restore waits for an unreachable analyzer](bugs/absent-restore-waits-for-an-unreachable-analyzer.md)
- [accuracy-1: cables were compared on records that were measured differently](bugs/accuracy-1-unlike-exporters.md)
- [accuracy-10: a fault on a link under half full was dismissed as congestion](bugs/accuracy-10-half-full-link.md)
- [accuracy-4, accuracy-5: under packet sampling, a full link raised a `blackhole` alarm](bugs/accuracy-4-full-link-as-blackhole.md)
- [accuracy-6: unreported members of another bundle withheld a reported cable's alarm](bugs/accuracy-6-cable-tied-with-unreported-bundle.md)
- [accuracy-7, accuracy-8: with port counters, microbursts raised alarms](bugs/accuracy-7-unmeasured-discards.md)
- [accuracy-9: with port counters, a slow NIC raised a `latency` alarm](bugs/accuracy-9-slow-stack-with-counters.md)
- [An added member ended the wait for an absent holder](bugs/added-member-ends-wait-for-fragments.md)
- [The advisory of a slow host ended and returned](bugs/advisory-ends-while-host-is-slow.md)
- [advisory-followed-its-id: an advisory stayed on an id that had passed to a healthy cable](bugs/advisory-followed-its-id.md)
- [A slow host's advisory hid later loss of its link](bugs/advisory-hides-later-loss.md)
- [alarms-1: two brief stops of a rack switch raised an alarm on its only uplink](bugs/alarms-1-two-stops-blame-uplink.md)
- [alarms-2: a second failing switch got link alarms in place of its advisory](bugs/alarms-2-second-failing-switch.md)
- [alarms-3: a healthy cable that took a renamed link's former id inherited its alarm](bugs/alarms-3-reused-id-inherited-an-alarm.md)
- [alarms-4: a partial blackhole on an uplink in maintenance raised an alarm on the other uplink](bugs/alarms-4-maintained-blackhole-blames-sibling.md)
- [Cluster 11: alarms raised after a backup are not superseded](bugs/alarms-after-the-backup.md)
- [Alarms despite port counters, and odds that were never measured](bugs/alarms-despite-counters.md)
- [An Alertmanager restart lost a resolution](bugs/alertmanager-restart-loses-resolution.md)
- [Detector A7: slow services explained a link on which no port stayed fast](bugs/all-services-slow.md)
- [alternating-location-paged-without-limit: one fault paged repeatedly, and could make the checkpoint unreadable](bugs/alternating-location-paged-without-limit.md)
- [`analyze` left results of two runs together](bugs/analyze-partial-output.md)
- [answers-1: a grant overloaded a host's other cable with outside traffic](bugs/answers-1-outside-load-of-host-links.md)
- [answers-10: a cable that blackholed toward its switch counted as drained](bugs/answers-10-blackhole-passed-for-a-drain.md)
- [answers-2: all outside traffic of dual-homed hosts counted on one of their switches](bugs/answers-2-outside-load-on-one-switch.md)
- [answers-3: a grant overloaded a sibling that was in doubt but still in service](bugs/answers-3-doubted-sibling-stays-in-service.md)
- [answers-4: a scheduled rename hid a scheduled maintenance from grants](bugs/answers-4-scheduled-rename-hid-maintenance.md)
- [answers-5: one switch that samples packets prevented every verification of a healthy link](bugs/answers-5-one-packet-sampler-prevented-verification.md)
- [answers-6: a drain lost its link when the upper switch and the link were renamed together](bugs/answers-6-drain-lost-its-renamed-link.md)
- [answers-7: a grant overloaded a host's second cable to the same switch](bugs/answers-7-second-cable-to-the-same-switch.md)
- [answers-8: the alarm of an unrepaired delay ended as `recovered` under packet sampling](bugs/answers-8-lasting-delay-recovers.md)
- [answers-9: the load counted as known although one switch of most dual-homed hosts exported nothing](bugs/answers-9-unexported-second-switch.md)
- [The archive stalled at a lost verdict, and an older leader could reduce newer ones](bugs/archive-of-lost-or-newer-verdicts.md)
- [Failures of the simulation before the release](bugs/archived-end-of-maintenance.md)
- [audit-1: An upgrade gave a logged restore another meaning](bugs/audit-1-upgrade-reinterprets-restore.md)
- [audit-2: the second of two sFlow agents behind one address was refused for good, at coverage 1.0](bugs/audit-2-second-agent-refused.md)
- [audit-3: an upgraded relay decoded nothing for a switch whose records always have a defect](bugs/audit-3-upgraded-relay-distrusts-templates.md)
- [audit-4: an understated packet sampling interval was not doubted on a rack that is busy from the start](bugs/audit-4-busy-rack-interval.md)
- [A backup failed when a page of the history was sealed](bugs/backup-at-a-page-seal.md)
- [A backup lacked a confirmed change](bugs/backup-lacked-a-confirmed-change.md)
- [A timer replaced the only backup with an empty history](bugs/backup-of-another-history.md)
- [A blocked leader was kept after a follower returned](bugs/blocked-leader-reelected.md)
- [detector C3: coverage ignored a lost rack's incast](bugs/c03-surge-of-a-lost-rack.md)
- [detector C4: a counter for each template hid a part of the loss](bugs/c04-loss-with-template-counters.md)
- [detector C4: unusual sequence numbers lowered coverage without any loss](bugs/c04-sets-and-template-counters.md)
- [cables-1: under packet sampling, an inventory without hosts made every window fail](bugs/cables-1-inventory-without-hosts.md)
- [cables-2: a wrong inventory erased the load from before a blackhole](bugs/cables-2-wrong-inventory-erased-load.md)
- [cables-3: under packet sampling, a bundle's last healthy member is granted beside a blackhole in maintenance](bugs/cables-3-last-member-beside-a-maintained-blackhole.md)
- [cables-4: an overloading drain is granted if only the hosts' standby switch is an exporter](bugs/cables-4-only-the-standby-switch-exports.md)
- [Cached port counters undid the correction of overstated speeds](bugs/cached-port-counters.md)
- [A new disk stayed unready while two live neighbours were unreachable](bugs/catch-up-across-cut-links.md)
- [A new disk at its size limit lacked recent segments](bugs/catch-up-at-the-size-limit.md)
- [A new disk was ready without all of its segments](bugs/catch-up-omits-substitute-copies.md)
- [After a restore, one route change was taken for a full table](bugs/change-taken-for-table.md)
- [A checkpoint reset forgot silent exporters and open advisories](bugs/checkpoint-reset-forgets-state.md)
- [The class cache crashed on another processor](bugs/class-cache-on-another-processor.md)
- [Two commands resolved a link wrongly](bugs/cli-link-lookup.md)
- [A limit on one record's load turned congestion of fast links into alarms](bugs/clipped-record-load.md)
- [The leader's clock hid a stall, or reported a false one](bugs/clock-offset-hides-stall.md)
- [After a backward clock step in an outage, a relay forwarded its old watermark](bugs/clock-step-during-an-outage.md)
- [A short clock step postponed all route changes](bugs/clock-step-postpones-routes.md)
- [A receiver that caught up paged for closed alarms](bugs/closed-alarms-paged.md)
- [closing-1: a two-way partial blackhole gets a host's healthy cable an alarm](bugs/closing-1-healthy-cable-alarmed.md)
- [closing-2, closing-3: a stop of a switch and a fault of its only uplink were confused](bugs/closing-2-only-uplink.md)
- [closing-4: a healthy uplink in maintenance hides a one-way fault of another](bugs/closing-4-maintained-uplink-hides-fault.md)
- [cluster-1: a single analyzer's stalled disk expired healthy route feeds](bugs/cluster-1-stalled-disk-expires-feeds.md)
- [cluster-2: one failed read made a relay discard an intact spool file](bugs/cluster-2-spool-read-error.md)
- [cluster-3: an embedded relay filled its analyzer's disk, and the cluster deadlocked](bugs/cluster-3-embedded-spool-fills-disk.md)
- [cluster-4: a relay stopped with a stalled disk that held `/tmp` or its log](bugs/cluster-4-stalled-log-and-tmp.md)
- [Erasure-coded segments were not repaired below six members](bugs/coded-segments-below-six-members.md)
- [Two IPFIX sessions of one socket shared a stream after a relay's restart](bugs/collector-ports-after-restart.md)
- [command-fails-during-election: a command failed when the leader restarted](bugs/command-fails-during-election.md)
- [Large route batches at several analyzers passed the route limit together](bugs/concurrent-route-batches.md)
- [Congestion ended the correction of an understated sampling interval](bugs/congestion-ends-interval-correction.md)
- [Congestion ended the advisory of a host that was still slow](bugs/congestion-ends-slow-host-advisory.md)
- [connectors-1: an inlet with a fast clock made a Kafka backlog lose other records](bugs/connectors-1-inlet-with-a-fast-clock.md)
- [connectors-10: another site's counters raised a false alarm](bugs/connectors-10-other-sites-counters.md)
- [connectors-11: two hosts with one name became one dual-homed host](bugs/connectors-11-same-system-name.md)
- [connectors-12: port aliases turned one cable into two that do not exist](bugs/connectors-12-port-aliases.md)
- [connectors-13: a host interface's alias was imported as its name](bugs/connectors-13-host-interface-alias.md)
- [connectors-14: A switch that stamps values with their last change was never known](bugs/connectors-14-last-change-timestamps.md)
- [connectors-15: the Kafka connector skipped the first records of a recreated topic](bugs/connectors-15-recreated-topic.md)
- [connectors-2: a moved host kept its former cable](bugs/connectors-2-moved-host.md)
- [connectors-3: the periodic import ended a reduced-speed alarm as recovered](bugs/connectors-3-import-lowers-speed.md)
- [connectors-4: a host's SNMP counters alarmed its other cable](bugs/connectors-4-host-ifindexes.md)
- [connectors-5: with two presets for one switch, port errors raised no alarm](bugs/connectors-5-two-presets.md)
- [connectors-6: Lagging gNMI routes stayed known while the heartbeat was on time](bugs/connectors-6-lagging-gnmi-routes.md)
- [connectors-7: A route that was withdrawn during a gateway's outage stayed in force](bugs/connectors-7-gateway-outage.md)
- [connectors-8, operator-2, operator-7: connectors applied a scheduled topology at once](bugs/connectors-8-scheduled-topology.md)
- [connectors-9: a partition with only refused records stopped the Kafka connector](bugs/connectors-9-partition-of-refused-records.md)
- [console-1: Paths ignored a typed time](bugs/console-1-typed-time.md)
- [console-10: an explanation called a healthy link congested](bugs/console-10-congested-neighbor.md)
- [console-11: a pending drain looked like a failure](bugs/console-11-pending-drain.md)
- [console-12: drains and ages used the wall clock in a replay](bugs/console-12-two-clocks.md)
- [console-13: an alarm hid a maintenance, and scheduled ones were missing](bugs/console-13-hidden-maintenance.md)
- [console-14: the former page stayed under a new time](bugs/console-14-stale-page.md)
- [console-15: only some windows with an alarm were red](bugs/console-15-unmarked-windows.md)
- [console-16: small false or misleading statements](bugs/console-16-small-statements.md)
- [console-2: "Safe to drain" ignored the open grants](bugs/console-2-advice-ignores-grants.md)
- [console-3: groups omitted events that share their part](bugs/console-3-shared-parts.md)
- [console-4: a slow host was said to lose packets](bugs/console-4-slow-host-symptom.md)
- [console-5: pages for a past time showed the present](bugs/console-5-present-at-a-past-time.md)
- [console-6: drained links had a detectable loss](bugs/console-6-loss-on-unmonitored-links.md)
- [console-7: the advice claimed healthy links without records](bugs/console-7-claimed-healthy-links.md)
- [console-8: the time of silence stopped at 70 s](bugs/console-8-frozen-silence.md)
- [console-9: a relay that had exited counted as connected](bugs/console-9-departed-relay.md)
- [N13 to N16: wrong statements of the console and the API](bugs/console-wrong-answers.md)
- [copies-fill-site-links: copies across zones kept results behind on limited links](bugs/copies-fill-site-links.md)
- [A restarted relay's former sampling interval replaced its partner's](bugs/copy-with-restored-options.md)
- [A second relay turned congestion into false alarms](bugs/copy-without-options.md)
- [core-1: one failed `stat` erased an intact control log](bugs/core-1-failed-stat.md)
- [core-2: ending a maintenance and starting it again counted a window's flows twice](bugs/core-2-maintenance-restart.md)
- [core-3: with accepted routes, the archive ended each leader with `OutOfMemoryError`](bugs/core-3-archive-exhausts-heap.md)
- [core-4: Old route changes were never released once they filled the limit](bugs/core-4-old-route-changes.md)
- [core-5: a failed `statfs` deleted a node's raw records](bugs/core-5-failed-statfs.md)
- [A corrupt packet length passed as a truncated capture](bugs/corrupt-capture-length.md)
- [A corrupt relay file kept its node from starting](bugs/corrupt-relay-files.md)
- [A node with corrupt segment files was ready](bugs/corrupt-segments-and-ready.md)
- [Corrupt segments were never repaired](bugs/corrupt-segments-kept.md)
- [counters-abbreviated-ifname: renumbered ports with abbreviated names gave their counters to other links](bugs/counters-abbreviated-ifname.md)
- [An empty token file ended the counter connector](bugs/counters-empty-token-file.md)
- [counters-renamed-target: a renamed Prometheus target had no counters for a day](bugs/counters-renamed-target.md)
- [The fixes of W45, W46 and W50 left lasting wrong statuses](bugs/coverage-after-idle-and-moved-streams.md)
- [Coverage that was too high, or wrong in every second window](bugs/coverage-errs-low.md)
- [A cut between two followers blocked a new disk and every removal](bugs/cut-link-blocks-recovery.md)
- [Records that were sent over UDP and not published](bugs/datagrams-dropped-in-a-pause.md)
- [A switch's impossible records were lost after a restart, or validated a stale template everywhere](bugs/defects-of-one-switch.md)
- [A delayed duplicate reverted a template](bugs/delayed-template-duplicate.md)
- [A paused derived route feed overtook its events](bugs/derive-pause.md)
- [A restart of the derived route feed stopped publication for hours](bugs/derive-restart-time.md)
- [An event of an unknown link ended the derived route feed](bugs/derive-unknown-link.md)
- [detector-1: a member that dropped everything in its maintenance got its sibling alarmed](bugs/detector-1-blackholed-member-alarms-sibling.md)
- [detector-2: consecutive maintenance periods hid a fault on another link](bugs/detector-2-consecutive-maintenance-hides-fault.md)
- [detector-3: a lossy spine's advisory hid a second fault](bugs/detector-3-failing-spine-hides-link-fault.md)
- [detector-4: one power cycle of a pausing host raised a `flapping` alarm](bugs/detector-4-power-cycle-raises-flapping.md)
- [detector-5: an upgrade of a rack switch got its only uplink an alarm](bugs/detector-5-upgrade-blames-sole-uplink.md)
- [detector-6: several blocking host cables got a rack's uplink an alarm](bugs/detector-6-blocking-cables-blame-uplink.md)
- [A data race gave one window two digests](bugs/diagnostics-race.md)
- [A window's digest depended on the timing of the localizer's threads](bugs/diagnostics-read-changing-alarms.md)
- [`doctor --relay` passed a relay that had stopped working](bugs/doctor-passes-failed-relay.md)
- [After a restore, a rack's last uplink was safe to drain](bugs/drain-advice-on-unknown-routes.md)
- [Drain requests got no answer within 20 s under sFlow](bugs/drain-answer-after-20-seconds.md)
- [The only next hop of a default route was safe to drain](bugs/drain-cuts-outside-route.md)
- [drain-far-end: a drain was called safe although it filled the links at the other end](bugs/drain-far-end.md)
- [W68: a drain filled the remaining uplink, which got an alarm](bugs/drain-fills-sibling.md)
- [duty-1: an incast made the right drain `not_helped`](bugs/duty-1-incast-undoes-drain.md)
- [duty-2: the stated detectable loss was up to 100 times too small](bugs/duty-2-understated-detectable-loss.md)
- [duty-3: a rename ended a maintenance or a mute](bugs/duty-3-rename-ends-maintenance.md)
- [duty-4: in a replay, a later fault undid the right drain](bugs/duty-4-wall-clock-in-a-replay.md)
- [duty-5: shutting down a healthy bundle member raised a blackhole alarm](bugs/duty-5-shut-down-member-alarm.md)
- [duty-6: a link in maintenance hid the loss on its spine's other links](bugs/duty-6-failing-spine-beside-maintenance.md)
- [detector E1: overstated speeds turned congestion into alarms](bugs/e01-overstated-speeds.md)
- [detector E6: a second NetFlow v9 process was decoded with the first one's template](bugs/e06-second-netflow9-process.md)
- [detector E9: a fault shorter than an overlong active timeout got no alarm](bugs/e09-fault-within-a-long-timeout.md)
- [detector E10: an active timeout under 5 s was taken for 5 s](bugs/e10-short-timeout.md)
- [earlier-1: 5% loss on a host link had no alarm after 15 minutes](bugs/earlier-1-spared-streams.md)
- [The peers' traffic decided the loss in the window in which an outage ended](bugs/end-of-outage-by-own-volume.md)
- [ended-successor: A derived feed that ended behind the cluster left its predecessor's routes](bugs/ended-successor.md)
- [Concurrent repairs stored the same fragment](bugs/equal-repaired-fragments.md)
- [A repeated route line replaced a later one with the same time](bugs/equal-route-times.md)
- [Two members could not exchange their addresses](bugs/exchanged-addresses.md)
- [Exchanged start and end times hid faults and passed `doctor`](bugs/exchanged-flow-times.md)
- [`explain` refused an exact interface name](bugs/explain-interface-name.md)
- [`explain` described another link for a partial name](bugs/explain-partial-name.md)
- [export-1: random sFlow loss was hidden when the busiest port changed](bugs/export-1-bursty-ports-hide-loss.md)
- [export-2: a domain without records on a shared counter halved the coverage](bugs/export-2-recordless-domain-on-shared-counter.md)
- [export-3: one lossless exporter with irregular numbers made all windows incomplete](bugs/export-3-irregular-numbers-stop-alarms.md)
- [export-4: a rolling upgrade lost a third of an embedded relay's records](bugs/export-4-old-analyzers-refuse-sample-gaps.md)
- [export-5: a relay's restart discarded valid templates because of a position from an earlier boot](bugs/export-5-position-of-an-earlier-boot.md)
- [export-6: an old sFlow capture counted twice after a reboot, and live datagrams were refused](bugs/export-6-replay-becomes-successor.md)
- [Bulk copies raised alarms although port counters were on](bugs/extrapolated-spare-capacity.md)
- [Inputs that make every node throw (cluster 2)](bugs/extreme-inputs.md)
- [fading-records: records that faded never counted as stopped](bugs/fading-records.md)
- [Whom to exclude when the leader sees nothing wrong](bugs/failure-blame.md)
- [faults-on-some-ports and W64: faults that slow only some ports](bugs/faults-on-some-ports.md)
- [`routes send` went on with a cluster that had lost its routes](bugs/feed-follows-new-history.md)
- [`routes send` did not find an analyzer that had moved](bugs/feed-ignores-new-address.md)
- [feeds-1: Another region's `unknown` line backdated an open snapshot](bugs/feeds-1-other-region-backdates-snapshot.md)
- [feeds-2: a drain overloaded a rack that exports in bursts, after an upgrade or one lost export](bugs/feeds-2-missed-export-hides-load.md)
- [feeds-3: During a rolling upgrade, the analyzers disagreed about a moved switch](bugs/feeds-3-rolling-upgrade-splits-routes.md)
- [feeds-4: A resumed standby made all other switches unknown](bugs/feeds-4-resumed-standby-resets-fabric.md)
- [feeds-5: A moved switch stayed unknown although its restarted feed sent its table](bugs/feeds-5-corrected-feed-stays-unknown.md)
- [feeds-6: After a restore, a resumed `routes send` withdrew routes in force](bugs/feeds-6-restore-after-resume-withdraws-routes.md)
- [feeds-7: One change before a restarted feed's snapshot left the outage known](bugs/feeds-7-restarted-feed-leaves-gap-known.md)
- [final-1: a reboot just below a power of two passed for a wrap](bugs/final-1-reboot-taken-for-a-wrap.md)
- [final-2: `paths` omits the route to a part of a host's prefix](bugs/final-2-paths-omit-divided-prefix.md)
- [final-3: a rename ends the mute of an intermittent fault](bugs/final-3-rename-ends-mute-early.md)
- [final-4: shared variation of the traffic is taken for a cut](bugs/final-4-shared-noise-taken-for-a-cut.md)
- [first-drops: an agent that drops most samples can leave one of its first windows complete](bugs/first-drops.md)
- [first-paced-flushes: paced flushes make a new cluster's third window incomplete](bugs/first-paced-flushes.md)
- [A relay's first late messages went unreported](bugs/first-refusals-unreported.md)
- [One flapping rack uplink stalled publication on the largest fabric](bugs/flapping-uplink.md)
- [flush-jitter: timers with 2 s of jitter made a fifth of the windows incomplete without loss](bugs/flush-jitter.md)
- [flushes-1: one late timer delayed the detection of every other missed flush](bugs/flushes-1-one-late-timer.md)
- [flushes-2: simultaneous flushes across a window's end make it incomplete without loss](bugs/flushes-2-flushes-across-a-window-end.md)
- [`alarms --follow` omitted the alarms of a cluster that was founded anew](bugs/follow-after-new-founding.md)
- [A follower beside a cut-off leader answers for over 6 s](bugs/follower-answers-beyond-six-seconds.md)
- [A feed could write a moved, new or renamed switch of another feed](bugs/former-feed-states-switch.md)
- [A majority of former members resumes its history after a restore](bugs/former-majority.md)
- [A former member ended a cluster that an earlier release had restored](bugs/former-member-after-upgrade.md)
- [N1: cut-through switches spread one link's errors over the fabric](bugs/forwarded-errors.md)
- [FPM listed next hops in another order than the kernel](bugs/fpm-inline-order.md)
- [A new disk was ready without its fragments](bugs/fragments-before-the-topology.md)
- [Healthy hosts behind a faulty link got advisories](bugs/frozen-offsets-behind-a-fault.md)
- [The full tables of a restarted feed superseded a delayed link event](bugs/full-tables-outdate-event.md)
- [Steady input held a link event with a wrong time](bugs/future-event-held-by-input.md)
- [future-link-event: one link event in the future ended `routes derive --live` at each start](bugs/future-link-event.md)
- [A future watermark of one region was never taken back](bugs/future-region-watermark.md)
- [sFlow that a relay reported as dropped was counted later](bugs/future-sflow.md)
- [Every second window of a gap is complete after one window of history](bugs/gap-after-one-window.md)
- [gNMI: an entry that lost only its group was withdrawn](bugs/gnmi-deleted-group-leaf.md)
- [grants-1: half of a rack's outside traffic counted on a switch whose uplinks were drained](bugs/grants-1-outside-load-on-a-drained-partner.md)
- [grants-2: the only healthy member of a bundle was granted](bugs/grants-2-only-healthy-member-granted.md)
- [grants-3: a drain took another cable's id while its own was absent from the inventory](bugs/grants-3-drain-took-another-cables-id.md)
- [grants-4: a rename during a rolling upgrade did not reach the drains](bugs/grants-4-rename-during-an-upgrade.md)
- [grants-5: a drain of under 35 s of a cable with an alarm was never seen](bugs/grants-5-short-drain-was-not-seen.md)
- [grants-6: a quiet host's cable that returned with its blackhole stayed `drained`](bugs/grants-6-returned-blackhole-stayed-drained.md)
- [detector H5: a quiet link counted as monitored for minutes without a record](bugs/h05-quiet-link.md)
- [Detector B7: any fit ruled out the unknown cause on a core link](bugs/hardly-a-harm.md)
- [heavy-loss: switches that had always lost most datagrams left windows complete](bugs/heavy-loss.md)
- [A second fault behind opaque hashes stayed a suspect (hidden-opaque-fault)](bugs/hidden-opaque-fault.md)
- [history-1: a rack's last uplink was granted on a window from before the request](bugs/history-1-stale-window.md)
- [history-2: one wrong clock blocked every drain](bugs/history-2-wrong-clock.md)
- [history-3: a request stayed pending while no window was published](bugs/history-3-pending-forever.md)
- [history-4: a flap ended the reservation of an unused grant (also routes-7)](bugs/history-4-flap-ends-grant.md)
- [history-5: `/alarms/open` answered for a window that was not published](bugs/history-5-unpublished-window.md)
- [history-6: a relay that pauses refuses punctual datagrams](bugs/history-6-paused-relay-refuses-punctual-datagrams.md)
- [Detector A8 and W52: a host learned a fault that had no sudden onset](bugs/host-audits.md)
- [A flapping cable of a busy host raised an alarm on a rack's uplink](bugs/host-cable-blames-uplink.md)
- [Racks that sent for one window made every later window incomplete](bugs/idle-after-one-window.md)
- [An idle relay made relays that were cut off together lose a backlog](bugs/idle-relay-uses-grace-period.md)
- [ids-1: a drained cable that returned on another port was never found again](bugs/ids-1-drained-cable-returned-on-another-port.md)
- [ids-2: replacing the switch of dual-homed hosts ended the maintenance of their cables](bugs/ids-2-replaced-switch-ended-maintenance.md)
- [ids-3: the fix of history-6 made an overloaded relay time out](bugs/ids-3-overloaded-relay-timed-out.md)
- [ids-4: datagrams that waited through a pause voted for a wrong clock](bugs/ids-4-waiting-datagrams-voted-for-a-wrong-clock.md)
- [ids-5: renaming all devices while renumbering the links took 156 s](bugs/ids-5-slow-rename-of-a-large-fabric.md)
- [`doctor` blamed the export for a faulty link's few flows](bugs/impaired-link-taken-for-stopped-export.md)
- [All copies of an index in one site](bugs/index-in-one-site.md)
- [ingest-1: after a restore, relays' spools were refused as late, in complete windows](bugs/ingest-1-spools-late-after-restore.md)
- [ingest-2, tools-1: the Kafka and counter connectors never found a cluster restored at other addresses](bugs/ingest-2-connectors-miss-moved-cluster.md)
- [ingest-3: a relay whose file system turned read-only discarded its intact spool](bugs/ingest-3-read-only-spool.md)
- [ingest-4: after a restore, the Kafka connector dropped the records of switches that the backup lacked](bugs/ingest-4-kafka-drops-newer-switches.md)
- [ingest-5: traces from a Linux VTEP are `exact` on the wrong uplink](bugs/ingest-5-linux-vtep.md)
- [ingest-6: sFlow sub-agents that share one counter make every window incomplete](bugs/ingest-6-shared-sflow-counter.md)
- [ingest-7: NetFlow v9 behind a proxy loses its templates under reordering](bugs/ingest-7-reordering-behind-a-proxy.md)
- [ingest-8: a cluster that was founded again refused relays' spools, in complete windows](bugs/ingest-8-spools-late-in-new-cluster.md)
- [inlet-gap: after a gap, a Kafka backlog takes a punctual inlet for a fast one](bugs/inlet-gap-taken-for-a-fast-clock.md)
- [inlets-1: an inlet that shares a fast clock with its switches makes a Kafka backlog lose the other inlets' records](bugs/inlets-1-fast-inlet-with-fast-switches.md)
- [inlets-2: the queue of a fast sFlow inlet makes a Kafka backlog lose the other inlets' records](bugs/inlets-2-fast-sflow-inlet-after-write-stall.md)
- [inlets-3: `analyze` of a topic's export refuses the second run of a rebooted sFlow agent](bugs/inlets-3-topic-export-without-lease-tokens.md)
- [input-1: After a carrier flap, FPM reported a next hop that the kernel had dropped](bugs/input-1-fpm-carrier-flap.md)
- [input-10: another site's target was taken for a rename while the right one was down](bugs/input-10-other-site-while-a-target-is-down.md)
- [input-2: two gnmic collectors hid a port's errors](bugs/input-2-alternating-collectors.md)
- [input-3: the Kafka connector discarded its saved templates at a restart](bugs/input-3-kafka-drops-saved-templates.md)
- [input-6: through Kafka, a rebooted sFlow switch lost most of its records](bugs/input-6-sflow-reboot-through-kafka.md)
- [input-7, retest-6: one scrape of a lowered speed raised an alarm](bugs/input-7-copied-speed.md)
- [input-8: the LLDP import kept a cable whose port heard another switch](bugs/input-8-recabled-port.md)
- [input-9: an sFlow switch that rebooted during an outage of the cluster lost records](bugs/input-9-sflow-reboot-in-an-outage.md)
- [Misstated scales, vendor counters and new racks had no safe side](bugs/inputs-without-a-safe-side.md)
- [Bugs between the redesigns](bugs/integration-of-the-redesigns.md)
- [An outage of an hour removed a valid sampling interval](bugs/interval-lost-in-outage.md)
- [known-1: an sFlow datagram could count twice after its agent's restart](bugs/known-1-late-sflow-copy.md)
- [known-11: a running relay decoded data with a template that its exporter had replaced](bugs/known-11-missed-template.md)
- [known-12: congestion of a usually busy link raised an alarm if all speeds were misstated](bugs/known-12-misstated-scale.md)
- [known-16: congestion by flows with an outside address raised an alarm](bugs/known-16-outside-load.md)
- [known-17: A link with contradictory events left other switches' routes over it known](bugs/known-17-doubtful-link.md)
- [known-19: Routes were unknown after another writer had taken a feed back](bugs/known-19-rewound-feed.md)
- [known-2: reordered sFlow datagrams were refused as copies](bugs/known-2-reordered-sflow-refused.md)
- [known-20: coverage was too high in a cluster's first 10 s](bugs/known-20-first-windows.md)
- [known-21: congestion by a silent rack raised an alarm elsewhere](bugs/known-21-silent-rack-hides-load.md)
- [known-22: after a step fails even without records, digests differ from those of `analyze`](bugs/known-22-digests-after-a-reset.md)
- [known-23: `explain` and `doctor` misled](bugs/known-23-explain-and-doctor.md)
- [known-24: four reasons named the wrong cause](bugs/known-24-misleading-reasons.md)
- [known-25: a drain that only avoided a fault elsewhere was `recovered`](bugs/known-25-recovery-without-location.md)
- [known-26: a repaired link kept its alarm during congestion](bugs/known-26-alarm-behind-congestion.md)
- [known-28: an owner held over twice its buffer](bugs/known-28-buffer-overrun.md)
- [known-29: a backlog in Kafka delayed new faults without a limit](bugs/known-29-kafka-backlog.md)
- [known-31: under overload, some faults are named after 120 s](bugs/known-31-late-naming-under-overload.md)
- [known-36: A cluster that had never received a route published nothing](bugs/known-36-cluster-without-routes.md)
- [known-37: a new disk waited for messages that nobody had acknowledged](bugs/known-37-open-window-keeps-disk-unready.md)
- [known-38: one run of `analyze` took four times the usual CPU time](bugs/known-38-slow-analyze-run.md)
- [known-4: the loss of one zone's disks lost acknowledged raw records](bugs/known-4-zone-loss.md)
- [known-44: a shaper on one interface of a host raised an alarm](bugs/known-44-interface-shaper.md)
- [known-45: one false alarm in a full-size surge, which has not been reproduced](bugs/known-45-full-size-surge-alarm.md)
- [known-5: a majority of rolled-back disks continues from the copies](bugs/known-5-rolled-back-majority.md)
- [known-50: packet sampling misses most partial blackholes, delays and flapping links](bugs/known-50-sampled-partial-blackholes.md)
- [known-51: a host's cable that was lossy from the start was never named](bugs/known-51-cable-faulty-from-the-start.md)
- [known-52: a slow cable of a dual-homed host was learned as the host's drift](bugs/known-52-cable-taken-for-drift.md)
- [known-53: a distant drain got a healthy bundle member an advisory](bugs/known-53-member-after-distant-drain.md)
- [known-6: an analyzer with corrupt records stayed ready](bugs/known-6-unread-corruption.md)
- [known-8: `routes export` reached back only an hour](bugs/known-8-export-of-archived-routes.md)
- [known-8: a full spool deleted the records of skipped windows without a word](bugs/known-8-full-spool.md)
- [known-9: the records of a lagging Kafka topic were refused as late](bugs/known-9-lagging-kafka-topic.md)
- [The status was `ok` while publication was 126 s behind](bugs/lagging-route-feed-status.md)
- [Large cookies got 431, and an underscore in a receiver's host a wrong message (N8)](bugs/large-cookies-and-underscores.md)
- [large-flush-gaps: racks that lost over 16 datagrams of every flush left windows complete](bugs/large-flush-gaps.md)
- [last-1: a short wait in the relay's sockets voted for a backward step](bugs/last-1-short-wait-voted-for-a-backward-step.md)
- [last-2: a drain keeps the former port of its cable](bugs/last-2-drain-keeps-its-former-port.md)
- [last-second-cut: loss that began in a window's last second left it complete](bugs/last-second-cut.md)
- [A restart's full tables left the prefixes of a late link event](bugs/late-event-leaves-prefixes.md)
- [One late link event made the watermark overtake a backlog](bugs/late-event-overtakes-backlog.md)
- [Late events of a flapping port postponed timely link events](bugs/late-flaps-postpone-events.md)
- [One link event over 10 s out of order ended `routes derive --live` at every restart](bugs/late-link-event-ends-feed.md)
- [A stream of late link events stopped the watermark of `routes derive --live`](bugs/late-link-event-stream.md)
- [late-relay: a relay that starts during a short outage loses its first records](bugs/late-relay-after-a-short-outage.md)
- [No alarm was delivered if only the leader could not reach a receiver](bugs/leader-cut-from-receiver.md)
- [A leader that accepted no connections stopped publication](bugs/leader-without-inbound-connections.md)
- [A burst of link events stopped the watermarks of `routes derive`](bugs/link-event-burst.md)
- [One link event out of order postponed all following ones](bugs/link-event-drift.md)
- [One link event out of order ended `routes derive`](bugs/link-event-out-of-order.md)
- [links-1: an inlet that fell behind made a Kafka backlog lose a punctual inlet's records](bugs/links-1-lagging-inlet-in-a-backlog.md)
- [links-2: `export-skipped` of a topic omitted records that were written late](bugs/links-2-topic-export-omits-late-writes.md)
- [links-3: `export-skipped` of a topic filtered a past period by the present inventory](bugs/links-3-topic-export-uses-present-inventory.md)
- [links-4: the port errors of a host without an address of its own alarmed another host's cable](bugs/links-4-counters-of-a-host-without-an-address.md)
- [links-5: a topic's export counted the sFlow copies of an inlet with a wrong clock](bugs/links-5-topic-export-counts-sflow-copies.md)
- [LLDP: cables of management ports could be imported](bugs/lldp-management-vrf.md)
- [The locale changed verdicts and digests](bugs/locale-changes-digests.md)
- [Loss beside a slow host or a slow service was missed](bugs/loss-beside-slow-host.md)
- [A node without the last checkpoint was ready](bugs/lost-checkpoint-while-ready.md)
- [Lost flows ended an advisory, or kept an alarm open](bugs/lost-flows-in-life-cycle.md)
- [Coverage ignored the incast that a lost rack sent](bugs/lost-rack-that-sends-an-incast.md)
- [maintained-ack-rate: a partial blackhole in maintenance gets a healthy link named](bugs/maintained-ack-rate.md)
- [maintained-partner: a healthy rack switch in maintenance hid loss on its partner's uplink](bugs/maintained-partner-hides-uplink-loss.md)
- [Ten or more sequence counters in a stream looked like loss](bugs/many-template-counters.md)
- [Of two clocks, the later one was the median](bugs/median-of-two-clocks.md)
- [Three exports that hid faults passed `doctor` (detector E2, E4, E5)](bugs/misleading-exports.md)
- [A missed route update put an alarm on a healthy link (detector D3; partly fixed)](bugs/missed-route-update.md)
- [A fault on an untraceable path was reported as a slow rack switch](bugs/missing-switch-routes.md)
- [A wrong seed or route copied a fault onto a healthy uplink (detector D2 to D4; partly fixed)](bugs/mistraced-uplinks.md)
- [Three sFlow racks multiplied the load of all unsampled racks by 1,024](bugs/mixed-sampling-modes.md)
- [mtu-and-offload: a host with a wrong MTU and an offload regression gets an alarm (open)](bugs/mtu-and-offload.md)
- [A wrong MTU on one node paused publication repeatedly](bugs/mtu-mismatch.md)
- [A mute that ended in a gap raised an alarm on a repaired link](bugs/mute-ends-in-a-gap.md)
- [netflow-burst-restart: NetFlow v9 with bursts of loss and a restart gave complete windows](bugs/netflow-burst-restart.md)
- [NetFlow v9 numbers that count biflows made every window incomplete](bugs/netflow9-biflow-numbers.md)
- [netflow9-lost-size: the loss of large NetFlow v9 datagrams left windows complete](bugs/netflow9-lost-size.md)
- [A restarted relay decoded no NetFlow v9 whose source port had changed](bugs/netflow9-port-after-restart.md)
- [A new command kept the old peer version](bugs/new-command-with-old-peer-version.md)
- [A new disk waited for five minutes after a window had committed](bugs/new-disk-waits-after-the-commit.md)
- [Coverage of new racks that flush, and of switches after a transfer](bugs/new-flushes-and-ended-transfers.md)
- [A pair with a new member stayed unready after one lost disk](bugs/new-learner-blocks-pair.md)
- [No analyzer started with a `noexec` temporary directory](bugs/noexec-temporary-directory.md)
- [A nonstandard counter over several ports or domains looked like loss](bugs/nonstandard-counter-over-ports.md)
- [odd-flush-timers: gaps between the flushes of a 7 s timer were undercounted](bugs/odd-flush-timers.md)
- [One earlier odd record validated a stale template for all switches](bugs/odd-record-validates-template.md)
- [oncall-1: a later fault made a right drain `not_helped`](bugs/oncall-1-later-fault-undoes-drain.md)
- [oncall-2: a switch that stopped forwarding got healthy cables alarmed](bugs/oncall-2-dead-switch.md)
- [oncall-3: another link's fault made a repaired link `still_faulty`](bugs/oncall-3-later-fault-on-return.md)
- [oncall-4: 30% to 50% loss on a host link got no alarm, and was called latency](bugs/oncall-4-heavy-host-loss.md)
- [oncall-5: a spine that dropped 5% raised nothing](bugs/oncall-5-lossy-spine.md)
- [oncall-6: a rack whose host links were all dead raised nothing](bugs/oncall-6-dead-rack.md)
- [A one-way cut in a bare majority paused publication](bugs/one-way-cut-in-a-bare-majority.md)
- [An only node that ended right after each start reached no remedy](bugs/only-node-never-counts-failures.md)
- [Overlapping faults behind opaque hashes exhausted a small heap](bugs/opaque-faults-exhaust-heap.md)
- [Healthy rates absorbed faults behind opaque hashes (W67, detector G1 and G2)](bugs/opaque-healthy-rates.md)
- [operator-1: A restore ended the route connector for good](bugs/operator-1-restore-ends-route-feed.md)
- [operator-10: A switch without routes gave a healthy uplink an alarm](bugs/operator-10-switch-without-routes.md)
- [operator-3: after a complete upgrade, the documented rollback publishes nothing](bugs/operator-3-rollback-strands-senders.md)
- [operator-4: A restored cluster refused the routes that it held](bugs/operator-4-restore-exceeds-route-limit.md)
- [operator-5: `topology export` crashed on a `vtep_address` and emptied devices.csv](bugs/operator-5-export-with-vteps.md)
- [operator-6: `members verify` skipped the control log](bugs/operator-6-verify-skips-control-log.md)
- [operator-8: after a restore, `backup` overwrote a newer backup](bugs/operator-8-backup-after-a-restore.md)
- [operator-9: `WavelineRoutesUnknown` matched every healthy standby](bugs/operator-9-standby-fires-rule.md)
- [operator-input-mistakes: four inputs were misread or refused unclearly](bugs/operator-input-mistakes.md)
- [A voter of a former pair admitted an empty disk](bugs/outdated-voter-admits-empty-disk.md)
- [outside-rack: a grant can fill the uplinks of a rack that does not export, and has outside addresses](bugs/outside-rack.md)
- [oversized-request: a client that writes before it reads missed the answer 413](bugs/oversized-request.md)
- [overstated-loss: an estimate of real loss can be too high](bugs/overstated-loss.md)
- [partial-host-route: A route to a part of a host's prefix applied to the whole prefix](bugs/partial-host-route.md)
- [A partly stored segment kept a new disk unready](bugs/partly-stored-segment-keeps-disk-unready.md)
- [A new disk waited for a segment that no window needed](bugs/partly-stored-segment.md)
- [past-inventory-export: exports for a past time used the present inventory](bugs/past-inventory-export.md)
- [past-monitoring-omits-mutes: at a past time, a muted link counted as monitored](bugs/past-monitoring-omits-mutes.md)
- [paths-miss-renamed-link: Paths missed a fault whose link was renamed before its alarm](bugs/paths-miss-renamed-link.md)
- [A packet slightly longer than its original length ended a capture](bugs/pcap-original-length.md)
- [pending-tied-route: an earlier run's late line replaced the routes of a tied event](bugs/pending-tied-route.md)
- [persistent-connections: long-lived connections hide faults](bugs/persistent-connections.md)
- [A leader's probes failed with high member ids](bugs/probe-with-high-member-ids.md)
- [A delayed PUT without a revision reverted a later change (W23)](bugs/put-without-revision.md)
- [One record of a quiet switch validated a stale template for all switches](bugs/quiet-switch-validates-template.md)
- [rare-flaps: outages a minute apart were not named](bugs/rare-flaps.md)
- [A new disk was ready without its fragments while two holders were down](bugs/ready-with-absent-fragment-holders.md)
- [An alarm followed its link id to a healthy cable](bugs/reassigned-link-id.md)
- [recheck-1: beside an inlet with a slow clock, a Kafka backlog discarded the correct inlet's records](bugs/recheck-1-slow-inlet-at-a-first-start.md)
- [recheck-2: a fast inlet still made a Kafka backlog late if the rate rose](bugs/recheck-2-fast-inlet-at-a-rising-rate.md)
- [recheck-3: gnmic beside node_exporter hid a reduced speed](bugs/recheck-3-speed-beside-gnmic.md)
- [recheck-4: two gnmic collectors in one job removed all counters](bugs/recheck-4-redundant-collectors.md)
- [recheck-5: an LLDP import dropped a host whose ports had one description](bugs/recheck-5-host-ports-with-one-description.md)
- [recheck-6: `backup` replaced a symbolic link whose target was absent](bugs/recheck-6-dangling-link.md)
- [recheck-7: `members verify` hid the readable segments behind a damaged header](bugs/recheck-7-verify-hides-readable-segments.md)
- [record-1: the clocks of the three lowest ids decided the cluster's time](bugs/record-1-lowest-ids-decide-the-time.md)
- [record-2: a relay that started during an outage lost its backlog](bugs/record-2-returning-relay-loses-backlog.md)
- [record-3: with two running analyzers, one wrong clock refused every drain](bugs/record-3-tied-clocks-refuse-drains.md)
- [Records without ports were traced unless they were first in their message](bugs/records-without-ports.md)
- [recount-1 and recount-2: lower sequence numbers stopped decoding without a restart](bugs/recount-1-lower-numbers-without-a-restart.md)
- [recount-3: one lossless switch with irregular numbers made every window incomplete](bugs/recount-3-irregular-numbers-count-as-loss.md)
- [recount-4: a small sFlow fabric's noise was taken for a cut in the last second](bugs/recount-4-noise-taken-for-a-cut.md)
- [recount-5: racks that missed whole flushes in a cluster's first 40 s left windows complete](bugs/recount-5-missed-flushes-in-a-new-cluster.md)
- [recount-6: lost bursts of quiet sFlow ports leave windows complete](bugs/recount-6-lost-bursts-of-quiet-ports.md)
- [recount-7: the window after a rate-limited sFlow surge is incomplete without loss](bugs/recount-7-drops-stated-after-a-surge.md)
- [A reduced route watermark was acknowledged in full](bugs/reduced-last-watermark.md)
- [A reduced port speed on a quiet link was named late or never](bugs/reduced-speed-on-quiet-link.md)
- [redundant-feed-burst: a surviving feed left the prefixes of one that ended within a burst](bugs/redundant-feed-burst.md)
- [refeed-4: the mute of a renamed link outlasted its repair](bugs/refeed-4-renamed-mute-outlasts-repair.md)
- [A cut region lost its backlog if the attempt changed](bugs/region-cut-with-a-failover.md)
- [A region that was cut off with its route feed lost its backlog](bugs/region-cut-with-its-route-feed.md)
- [Counted batches got no answer after their shards had changed](bugs/regrouped-batches-need-index.md)
- [rejudge-1: an incast ended the alarm of a link that stayed faulty](bugs/rejudge-1-incast-ends-alarm.md)
- [rejudge-2: a partial blackhole on a host's cable got the other cable an alarm](bugs/rejudge-2-blackhole-blames-sibling-cable.md)
- [relay-1: sFlow agents that restarted soon after their start lost most datagrams](bugs/relay-1-second-restart-refused.md)
- [relay-10: a switch's sFlow drops were capped, so windows were complete at a true 82%](bugs/relay-10-drops-were-capped.md)
- [relay-11: a relay restart discarded the templates of switches with a counter for each template](bugs/relay-11-restart-discards-templates.md)
- [relay-12: a relay did not follow a clock correction of a few seconds](bugs/relay-12-small-clock-step.md)
- [relay-2: a second copy of each sFlow datagram erased its drops from coverage](bugs/relay-2-copies-hide-drops.md)
- [relay-3: removing a switch that still exported stopped all alarms for 10 minutes](bugs/relay-3-removed-switch.md)
- [relay-4: an agent-wide `drops` counter counted once for each port](bugs/relay-4-shared-drop-counter.md)
- [relay-5: with one packet report in each datagram, a lossy link got no alarm](bugs/relay-5-report-alone-in-a-message.md)
- [relay-6: one valid IPFIX message failed its whole window](bugs/relay-6-report-beside-biflows.md)
- [relay-7: losing the full sFlow datagrams left windows complete at a true 86%](bugs/relay-7-full-datagrams-lost.md)
- [relay-8: IPFIX that lost every second datagram from its start had coverage 1.0](bugs/relay-8-alternate-loss.md)
- [relay-9: switches of which only templates arrived left coverage at 1.0](bugs/relay-9-only-templates-arrive.md)
- [Faults in a relay's diagnostics and listen addresses](bugs/relay-diagnostics.md)
- [After a joint outage, a relay on a limited link lost its backlog](bugs/relay-on-a-limited-link.md)
- [A released route batch halted the node](bugs/released-route-batch-read-as-digest.md)
- [A removal lost records when the same members failed twice](bugs/removal-after-repeated-failure.md)
- [Removing a live member lost the records of failed ones](bugs/removal-of-last-holder.md)
- [A removal lost fragments while new disks waited](bugs/removal-while-new-disks-wait.md)
- [Renaming a device discarded its baselines](bugs/renamed-device.md)
- [Reordered sFlow of two agents lowered coverage](bugs/reordered-sflow-of-two-agents.md)
- [A repeated route POST brought back a replaced route](bugs/repeated-route-request.md)
- [A repaired link's advisory stayed open, and the next fault got no event](bugs/repeated-slowdown.md)
- [repeated-stops: three brief stops of a rack switch raise an alarm on its only uplink (open)](bugs/repeated-stops.md)
- [After the upgrade from 236a423, repeated route lines replaced newer ones](bugs/repeats-after-first-release.md)
- [The documented topology change refused an events file that the live feed had accepted](bugs/replace-refuses-events.md)
- [After a restore, the tables of `routes derive --replace` were not recognized](bugs/replacing-tables-after-restore.md)
- [`replay` never ended if scheduled settings raised the route margin](bugs/replay-route-margin.md)
- [replica-1, replica-2, replica-3: a rolling upgrade split the replicated state](bugs/replica-1-log-rules-before-the-last-upgrade.md)
- [replica-5: after a restore on other machines, running relays lost their backlog](bugs/replica-5-serial-discovery.md)
- [replica-6: the end of a twofold surge made a window without loss incomplete](bugs/replica-6-end-of-a-small-surge.md)
- [Many cheap requests starved the analysis](bugs/request-flood-starves-analysis.md)
- [A past switch outage made every restart of `routes derive --live` fail](bugs/restart-after-switch-outage.md)
- [After a restart, an out-of-order link event never took effect](bugs/restart-loses-tied-event.md)
- [A dead relay stopped publication during back-to-back restarts](bugs/restarted-leader-resets-sender-timeouts.md)
- [A restated route could replace that of a later link event with the same time](bugs/restated-route-replaces-tied-event.md)
- [After a restore, relays dropped the records of newer switches](bugs/restore-drops-newer-switches.md)
- [A restore resolved the alerts of alarms that were still open](bugs/restore-resolved-open-alerts.md)
- [Shutting down a flapping member raised an alarm on its sibling](bugs/resumed-flows-blame-sibling.md)
- [A resumed leader was ready with old state](bugs/resumed-leader-is-ready.md)
- [resumed-standby: Switches that a resumed standby had not stated stayed known](bugs/resumed-standby.md)
- [retest-2: an event at a host made the drain of its cable `not_helped`](bugs/retest-2-event-at-the-drained-host.md)
- [retest-4, retest-5: a faulty link was `verified`](bugs/retest-4-verified-without-evidence.md)
- [retest-7: `members verify` kept failing after a restore with a lost blob](bugs/retest-7-verify-after-a-restore-with-lost-blobs.md)
- [Retries to a rack without power counted as its lost records](bugs/retries-counted-as-lost-records.md)
- [A switch that returned to the inventory had its former derived routes](bugs/returning-switch-keeps-routes.md)
- [reused-address-taken-for-rename: a new device with a removed device's address passed for that device](bugs/reused-address-taken-for-rename.md)
- [Rows of the limits that are open bugs](bugs/review-of-limits.md)
- [Review of the tests replaced since a09a53a7](bugs/review-of-replaced-tests.md)
- [Tests that became weaker after the module move](bugs/review-of-tests-after-the-module-move.md)
- [Review of the tests that changed before the release](bugs/review-of-tests-before-the-release.md)
- [Review of the tests and promises that changed for analysis version 13](bugs/review-of-tests-changed-for-version-13.md)
- [The tests that were changed for analysis version 14](bugs/review-of-tests-changed-for-version-14.md)
- [Review of the tests changed for analysis version 15](bugs/review-of-tests-changed-for-version-15.md)
- [Review of the tests that changed with analysis version 17](bugs/review-of-tests-changed-for-version-17.md)
- [Review of the tests and promises that changed since a712c322](bugs/review-of-tests-changed-since-a712c322.md)
- [The third site kept all shards after a cut had healed (cluster 26)](bugs/roles-after-a-healed-cut.md)
- [A localizer that is slow from its start, and continual restarts](bugs/roles-and-timeouts.md)
- [Cluster 6 and 7: a rollback without a witness goes unnoticed](bugs/rollback-without-witness.md)
- [A switch that moves between route feeds has the wrong unknown spans](bugs/route-feed-move.md)
- [Wrong routes from guesses about the feed](bugs/route-feed.md)
- [Route feeds](bugs/route-feeds.md)
- [Malformed route input was misread or got the wrong error](bugs/route-request-errors.md)
- [One upload exhausted a node's heap](bugs/route-upload-memory.md)
- [routes-1: the load of a drain that was just executed vanished](bugs/routes-1-executed-drain.md)
- [routes-10: One change made a moved switch's stale table known](bugs/routes-10-moved-switch-keeps-stale-table.md)
- [routes-11: the links between regions were not checked](bugs/routes-11-links-within-tier.md)
- [routes-12: a host's drained cable counted as returned](bugs/routes-12-cable-returns.md)
- [routes-14: `routes export` wrote a file that `analyze` refused](bugs/routes-14-export-of-removed-cable.md)
- [routes-15: a link that a maintenance masks was not reported as unmonitored](bugs/routes-15-masked-sibling-not-unknown.md)
- [routes-16: `trace` was exact on a hash that the cluster knew to be wrong](bugs/routes-16-trace-trusts-contradicted-hash.md)
- [routes-17: After a takeover, a switch that the standby never reached stayed known](bugs/routes-17-standby-keeps-unreached-switch.md)
- [routes-18: Sending a file of snapshots again reverted every newer change](bugs/routes-18-repeated-file-reverts-changes.md)
- [routes-19: the example automation drained a repaired link](bugs/routes-19-old-still-faulty.md)
- [routes-2: a bundle member's drain ignored the traffic of other grants](bugs/routes-2-bundle-after-grants.md)
- [routes-20: grants separated two racks if one was unobserved](bugs/routes-20-unobserved-rack.md)
- [routes-21: a rack that exported in bursts seemed idle](bugs/routes-21-export-bursts.md)
- [routes-22: a rename released an open drain](bugs/routes-22-renamed-device.md)
- [routes-3: links in maintenance and unequal speeds overstated the capacity of the next tier](bugs/routes-3-upper-capacity.md)
- [routes-4: A resumed feed withdrew routes that were in force](bugs/routes-4-resumed-feed-withdraws-routes.md)
- [routes-5: untraceable flows counted as no load](bugs/routes-5-untraceable-load.md)
- [routes-6: a quiet host's only working cable was granted](bugs/routes-6-dead-sibling.md)
- [routes-8: all uplinks of a rack were granted before its first routes](bugs/routes-8-unstated-rack.md)
- [routes-9: With `--full-tables`, a takeover made all routes unknown for good](bugs/routes-9-full-tables-stay-unknown.md)
- [Routes were acknowledged before the backup was applied, and lost](bugs/routes-before-restore.md)
- [sampled-blackhole-blamed-its-switches: one cable's blackhole confirmed both of its switches](bugs/sampled-blackhole-blamed-its-switches.md)
- [sampled-blackhole-load: under packet sampling, a blackhole lowered the load of its drain](bugs/sampled-blackhole-lowered-usual-load.md)
- [False alarms on healthy cables under packet sampling](bugs/sampled-false-alarms.md)
- [A host's sFlow samples counted between its flow records](bugs/samples-between-slices.md)
- [A backlog on lossy links between sites keeps publication behind](bugs/saturated-site-links.md)
- [scheduled-maintenance: a grant ignored maintenance that was about to begin](bugs/scheduled-maintenance-ignored-by-grants.md)
- [second-held-out: three of ten new kinds of event raise many false alarms](bugs/second-held-out-false-alarms.md)
- [The founders of a grown cluster founded a second history](bugs/second-history-of-founders.md)
- [second-outage: an outage during the wait for unknown senders got only the rest of that wait](bugs/second-outage-during-the-wait.md)
- [second-redefinition: a stale copy won after two changes in 10 minutes](bugs/second-redefinition.md)
- [sender-id-suffix: the cluster's status showed an internal suffix in a sender's id](bugs/sender-id-suffix.md)
- [A dead relay stopped publication for a whole rolling restart](bugs/sender-timeouts-in-short-attempts.md)
- [One lost datagram hid that an exporter numbers sets (detector C4)](bugs/set-numbering-after-loss.md)
- [sFlow samples beside IPFIX turned host-link alarms into advisories](bugs/sflow-beside-flow-records.md)
- [Correcting an sFlow relay's clock made its next records late](bugs/sflow-clock-correction.md)
- [sFlow: W4, W5 and two agents at one address](bugs/sflow-copies.md)
- [Delayed sFlow copies from an agent's first seconds counted twice](bugs/sflow-copy-taken-for-reboot.md)
- [sFlow double counts](bugs/sflow-double-counts.md)
- [A relay pair counted dropped sFlow samples twice](bugs/sflow-drops-in-a-pair.md)
- [sFlow counted twice when a restarted agent passed its former highest number](bugs/sflow-restart-passes-former-head.md)
- [sFlow without XDR padding was refused](bugs/sflow-without-padding.md)
- [sFlow sources without drops multiplied a shared counter](bugs/sflow-zero-drops.md)
- [W68: bulk copies in shallow queues of core links (open for lossy copies)](bugs/shallow-core-queues.md)
- [Domains with one counter that send in different windows looked like loss](bugs/shared-counter-in-different-windows.md)
- [The reset of a shared counter looked like loss](bugs/shared-counter-reset.md)
- [A sampling interval stayed unknown after two domains had once disagreed](bugs/shared-interval-conflict.md)
- [Repeated short bulk copies got advisories despite port counters](bugs/short-copies-get-advisories.md)
- [A short drain raised a blackhole alarm under packet sampling](bugs/short-drain-as-blackhole.md)
- [A shuffle raised alarms on four spine links](bugs/shuffle-on-spine-links.md)
- [An alarm named the sibling of a blocked cable](bugs/sibling-of-a-blocked-cable.md)
- [SIGTERM left a relay's last second unsent](bugs/sigterm-leaves-last-second.md)
- [An incast of the other racks makes windows incomplete beside silent racks](bugs/silent-rack-beside-incast.md)
- [`WavelineRelaySilent` missed a relay that had received nothing since its start](bugs/silent-relay-rule.md)
- [simulation-1848: a route feed never expired after a clock stepped back](bugs/simulation-1848-feed-timeout-after-a-clock-step.md)
- [simulation-97: the wait for a route feed passed for an outage](bugs/simulation-97-feed-wait-taken-for-outage.md)
- [skipped-seconds: recurring cuts of sources that send every 1.1 s leave windows complete](bugs/skipped-seconds.md)
- [skipped-windows-blame-switches: every switch was silent in a skipped window](bugs/skipped-windows-blame-switches.md)
- [A relay gradually adopted a clock step that it had rejected](bugs/slew-to-rejected-clock.md)
- [A slow clock and a repeated batch took back a correct watermark](bugs/slow-clock-rewinds-routes.md)
- [A slow service closed the alarm of a link that was still faulty](bugs/slow-service-closes-alarm.md)
- [A slow spool disk lost records](bugs/slow-spool-disk.md)
- [The slower of two derived feeds lost a link event](bugs/slower-feed-loses-tied-event.md)
- [small-flushes: the window after an outage of small flushes can be incomplete without loss](bugs/small-flushes-counted-after-an-outage.md)
- [small-flushes: a lasting loss of a part of small NetFlow v9 flushes leaves windows complete](bugs/small-flushes.md)
- [`analyze` did not start with `-Xmx256m`](bugs/small-heap-start.md)
- [Cluster 13: a relay did not know of datagrams lost at its sockets](bugs/socket-drops.md)
- [After a restart within a burst of link events, watermarks confirmed stale routes for minutes](bugs/split-burst-confirms-stale-routes.md)
- [After a restore, spooled windows were traced on the backup's routes](bugs/spool-on-restored-routes.md)
- [Two stale ifindexes blamed a healthy link](bugs/stale-ifindexes.md)
- [A sampling interval that was no longer announced overrode the inventory for good](bugs/stale-sampling-interval.md)
- [After a restart of all nodes, a relay was waited for only 2 s](bugs/stale-sender-delays.md)
- [A stalled spool disk stopped forwarding](bugs/stalled-spool-disk.md)
- [Three wrong checks at the start of a node](bugs/start-up-checks.md)
- [states-1: the outside traffic that dual-homed hosts send was divided like the routes toward them](bugs/states-1-sent-load-divided-like-routes.md)
- [states-10: a drain moved to a sibling that returned with its former id](bugs/states-10-drain-moved-to-a-returned-sibling.md)
- [states-11: a maintenance passed to the cable that took a removed cable's id](bugs/states-11-maintenance-passed-to-another-cable.md)
- [states-12: a mute was lost if its cable took the id of another muted link](bugs/states-12-mute-lost-to-another-muted-id.md)
- [states-13: past monitoring omits a muted link just after its rename (open)](bugs/states-13-past-monitoring-omits-a-renamed-mute.md)
- [states-14: a shut-down bundle member or host cable was `healthy`](bugs/states-14-shut-down-cable-healthy.md)
- [states-15: the healthy sibling of a partly blackholed host cable got the alarm](bugs/states-15-partial-blackhole-alarms-the-sibling.md)
- [states-16: the alarm of a link that was drained during its maintenance did not end](bugs/states-16-alarm-outlasts-a-drain-in-maintenance.md)
- [states-17: a blackholed cable that returned while its host was slow stayed `drained`](bugs/states-17-return-on-a-slow-host-stayed-drained.md)
- [states-18: a quiet host's blackholed cable passes for drained](bugs/states-18-quiet-blackhole-passes-for-drained.md)
- [states-19: two stops of an aggregation switch raise alarms on its healthy links](bugs/states-19-two-stops-of-an-aggregation-switch.md)
- [states-2: a drain stayed marked as removed after its cable had returned](bugs/states-2-removed-mark-outlasted-the-return.md)
- [states-3: two grants left a bundle only its blackholed member](bugs/states-3-two-grants-left-an-impaired-member.md)
- [states-4: a blackhole that begins after the grant passes for a drain](bugs/states-4-blackhole-after-the-grant.md)
- [states-5: a grant moves to its sibling if their ids are exchanged during a rolling upgrade](bugs/states-5-member-ids-exchanged-during-an-upgrade.md)
- [states-6: a healthy cable inherits the alarm of a cable that is absent from the inventory](bugs/states-6-absent-cables-alarm-is-inherited.md)
- [states-7: an idle standby cable passes for drained](bugs/states-7-idle-standby-passes-for-drained.md)
- [states-8: the load of active/standby hosts was divided evenly among their switches](bugs/states-8-standby-load-divided-evenly.md)
- [states-9: a grant and a maintenance left a bundle only its blackholed member](bugs/states-9-maintenance-left-a-blackhole.md)
- [A step that the kernel always killed stopped publication](bugs/step-killed-every-time.md)
- [A step that never ends, and figures that are not finite](bugs/step-that-never-ends.md)
- [stress-1: one maintenance request a second stopped all publication](bugs/stress-1-maintenance-requests.md)
- [stress-10: a supersede took effect but got 409](bugs/stress-10-supersede-gets-409.md)
- [stress-2: one link's failing command blocked all others](bugs/stress-2-failing-command.md)
- [stress-3: failing deliveries of drains appeared in no metric](bugs/stress-3-deliveries-without-metrics.md)
- [stress-4: after a kind of alert was switched off, its ended alerts fired for 7 days](bugs/stress-4-disabled-alerts-keep-firing.md)
- [stress-5: A large route request with an invalid line got a reset instead of 400](bugs/stress-5-large-invalid-route-request.md)
- [stress-6: renewed credentials kept an expiring authority](bugs/stress-6-expiring-authority.md)
- [stress-7: concurrent searches starved the analysis](bugs/stress-7-reads-starve-analysis.md)
- [stress-8: sixteen overview requests ended a node](bugs/stress-8-overview-exhausts-heap.md)
- [Frequent attempts kept a cut link in the tree (cluster 21)](bugs/suspicions-across-attempts.md)
- [swapped-event-ports: an old event was described with another cable's ports](bugs/swapped-event-ports.md)
- [A window's digest depended on when its routes arrived](bugs/switch-shares-of-early-routes.md)
- [After a restore, one route of a takeover stood for its whole table](bugs/takeover-route-before-its-table.md)
- [Throttled processors were taken for overload](bugs/throttling-taken-for-overload.md)
- [A clock that is behind delays the backlog of an outage](bugs/tied-clocks-after-an-outage.md)
- [Two clocks that disagree admit a future watermark](bugs/tied-clocks.md)
- [tools-10: without a locale, `supersede --reason` stored a corrupted comment](bugs/tools-10-c-locale.md)
- [tools-11: `members verify` did not read segment headers](bugs/tools-11-verify-skips-headers.md)
- [tools-2: after link ids were exchanged, a grant named another cable](bugs/tools-2-grant-named-another-cable.md)
- [tools-2: after two restores, receivers had no alarm for an open fault](bugs/tools-2-second-restore-hides-open-alarm.md)
- [tools-3: after a restore, a webhook kept a wrong monitoring status](bugs/tools-3-monitoring-status-after-restore.md)
- [tools-3: renaming a region discarded its drain limit](bugs/tools-3-renamed-region-lost-its-budget.md)
- [tools-4: `members verify` approved the replacement of a stopped node that had the last good copy](bugs/tools-4-verify-with-an-absent-holder.md)
- [tools-5: one corrupt blob of a single analyzer failed every backup, while `members verify` said "verified"](bugs/tools-5-corrupt-blob.md)
- [tools-6: `backup` replaced a newer backup, a symbolic link or any other file](bugs/tools-6-backup-replaces-other-files.md)
- [tools-7: the package could not use Kafka's default SASL mechanism](bugs/tools-7-package-lacks-kerberos.md)
- [tools-8: `alarms --follow` omitted the restore event if the backup had no alarm](bugs/tools-8-follow-omits-restore-event.md)
- [tools-9: commands exited with 0 although their output was not written](bugs/tools-9-unwritten-output.md)
- [A transient defect stayed usual and validated a stale template](bugs/transient-defect-stays-usual.md)
- [The search for drained switches could outlast a window](bugs/transit-search-cost.md)
- [The evaluation took buffered records for lost ones](bugs/true-coverage-of-buffered-records.md)
- [A truncated clock response blocks route batches forever](bugs/truncated-clock-response.md)
- [truncated-findings: a finding beyond the first 16 set a state for one window](bugs/truncated-findings.md)
- [A truncated response looked complete](bugs/truncated-response.md)
- [A sender's tunnel through its own zone lost records](bugs/tunnel-through-own-zone.md)
- [W68: two weak faults gave a healthy border link an alarm](bugs/two-faults-below-a-border-link.md)
- [New disks were ready without their fragments while one holder was down](bugs/two-new-disks-and-an-absent-holder.md)
- [two-sflow-agents: two agents behind one address counted twice or not at all](bugs/two-sflow-agents.md)
- [Congestion prevents the correction of an understated sampling interval](bugs/understated-busy-rack.md)
- [An understated port speed made faults pass as congestion](bugs/understated-port-speeds.md)
- [The simulation missed two planted bugs](bugs/undetected-planted-bugs.md)
- [N2, N3, N4, N7: record content was ignored](bugs/uninterpreted-records.md)
- [Unknown routes after a restore moved an alarm to a healthy link](bugs/unknown-routes-drain-alarm.md)
- [Independent faults on a switch's links got one advisory (detector G4, W67; partly fixed)](bugs/unlike-faults-on-one-switch.md)
- [N9: a fault on a host's unlisted link alarmed its listed one](bugs/unlisted-host-link.md)
- [A recovered owner kept its single shard](bugs/unmeasured-short-work.md)
- [unreported-members: the last working member of a bundle was granted](bugs/unreported-members-last-member-granted.md)
- [A stop lost messages beyond the spool's bound without a report](bugs/unreported-spool-loss.md)
- [A switch with a constant defect lost its records after a relay's restart](bugs/unsampled-switch-loses-records.md)
- [unstated-drops: an sFlow agent that began to drop most samples left a further window complete](bugs/unstated-drops.md)
- [A flow with an untraceable ACK path counted against its data path](bugs/untraceable-ack-path.md)
- [The upgrade from 236a423 closed alarms if timestamps were whole seconds](bugs/upgrade-with-whole-seconds.md)
- [A zone cut during a rolling upgrade lost records (upgrade-zone-cut)](bugs/upgrade-zone-cut.md)
- [An upgraded relay ignored its saved nodes](bugs/upgraded-relay-saved-nodes.md)
- [upward-blackhole-blamed-its-switch: a partial blackhole lost its alarm, and a healthy spine was confirmed](bugs/upward-blackhole-blamed-its-switch.md)
- [verdicts-1: the maintenance of a bundle member hid a fault on its sibling](bugs/verdicts-1-maintenance-hides-sibling.md)
- [verdicts-10: the advisory for a dead rack switch named its healthy partner](bugs/verdicts-10-dead-partner.md)
- [verdicts-11: the advisory of a cable that was shut down ended as recovered](bugs/verdicts-11-shut-down-cable-recovers.md)
- [verdicts-12: two members of a bundle with CRC errors excused each other](bugs/verdicts-12-members-excuse-each-other.md)
- [verdicts-13: powering off a pausing host alarmed its link](bugs/verdicts-13-power-off-flapping-alarm.md)
- [verdicts-14: host ports with one ifindex exchanged their counters](bugs/verdicts-14-repeated-host-ifindex.md)
- [verdicts-2: a dead switch in maintenance got its neighbors named](bugs/verdicts-2-maintained-switch-blames-neighbor.md)
- [verdicts-3: an impaired link in maintenance got the link in series alarmed](bugs/verdicts-3-maintenance-blames-link-in-series.md)
- [verdicts-4: flows of a maintenance raised an alarm after its end](bugs/verdicts-4-alarm-after-maintenance.md)
- [verdicts-5: a rebooted host got a `reduced_rate` alarm from a stale counter sample](bugs/verdicts-5-stale-standby-speed.md)
- [verdicts-6: a member's alarm never ended as drained during its maintenance](bugs/verdicts-6-member-alarm-outlasts-drain.md)
- [verdicts-7: draining or repairing a link with CRC errors alarmed its neighbors](bugs/verdicts-7-forwarded-errors-after-repair.md)
- [verdicts-8: under packet sampling, a flapping link got links in series alarmed](bugs/verdicts-8-flapping-alarms-links-in-series.md)
- [verdicts-9: a member that was shut down got new blackhole alarms](bugs/verdicts-9-shut-down-member-alarm-loop.md)
- [W1: records in a gap were acknowledged and never counted](bugs/w01-acknowledged-in-a-gap.md)
- [W2: a restored cluster acknowledged uncounted records](bugs/w02-acknowledged-after-restore.md)
- [W3: an undecoded copy vouched for decoded records](bugs/w03-undecoded-copy.md)
- [W4: a restarted sFlow agent's datagrams were acknowledged and dropped](bugs/w04-sflow-restart.md)
- [W5: sFlow counted twice in a relay pair](bugs/w05-sflow-copies.md)
- [W6: copies decoded with a stale template replaced correct ones](bugs/w06-stale-template.md)
- [W7: a relay delivered to a cluster that its configuration did not name](bugs/w07-foreign-cluster.md)
- [W8: with one node down, a returning relay stopped forwarding](bugs/w08-lookups-block-forwarding.md)
- [W9: a cut of 7 s lost a relay's records](bugs/w09-short-cut.md)
- [W10: an owner shed windows that fit its buffer](bugs/w10-shedding-in-a-backlog.md)
- [W11: after one failed write, the spool stayed in memory](bugs/w11-spool-after-write-failure.md)
- [W12: the relay dropped the switches of a scheduled topology](bugs/w12-scheduled-switches.md)
- [W13: a relay whose clock was behind deleted valid spooled messages](bugs/w13-clock-behind-at-start.md)
- [W14: four kills during a step discarded its window](bugs/w14-kills-during-a-step.md)
- [W15: an embedded relay lost datagrams on SIGTERM](bugs/w15-embedded-relay-sigterm.md)
- [W16: a restarted idle relay delayed windows by 12 s](bugs/w16-idle-relay.md)
- [W17: an added member could not start again](bugs/w17-added-member-restart.md)
- [W18: a former member destroyed a restored cluster](bugs/w18-history-id.md)
- [W19: a member left before the others had the history](bugs/w19-removal-before-copy.md)
- [W20: two concurrent removals ended the cluster](bugs/w20-concurrent-removals.md)
- [W21: a removal was confirmed while the member voted](bugs/w21-removal-confirmed-early.md)
- [W22: overlapping backups corrupted the file](bugs/w22-overlapping-backups.md)
- [W23: a paused node reverted a newer topology](bugs/w23-delayed-topology-change.md)
- [W24: a node stayed ready when its disk was emptied](bugs/w24-disk-emptied-while-running.md)
- [W25: a node was ready before it had its segments](bugs/w25-ready-before-segments.md)
- [W26: a disk from the time of one member forked the state](bugs/w26-old-single-member-disk.md)
- [W27: two members deadlocked on one lost disk](bugs/w27-two-members-lost-disk.md)
- [W28: a restore that was left out on one node deleted the restored blobs](bugs/w28-restore-left-out.md)
- [W29: four members confirmed a write that two had](bugs/w29-even-quorum.md)
- [W30: an unknown outcome was answered with 409](bugs/w30-unknown-membership-outcome.md)
- [W31: a transient read error hid intact blobs](bugs/w31-transient-read-error.md)
- [W32: a late route line replaced a newer one](bugs/w32-late-route-line.md)
- [W33: a route line out of order across a watermark was dropped](bugs/w33-route-line-out-of-order.md)
- [W34: routes of a backup outlived the full tables](bugs/w34-restored-routes.md)
- [W35: a restart of `routes derive --live` left a link down](bugs/w35-derive-restart.md)
- [W36: workers kept routes that were taken back](bugs/w36-rewound-routes.md)
- [W37: a Routes frame without a watermark advanced the watermark](bugs/w37-routes-without-watermark.md)
- [W38: a flapping port stopped the watermarks of `routes derive --live`](bugs/w38-flapping-port.md)
- [W39: trace requests stopped publication](bugs/w39-trace-requests.md)
- [W40: withdrawn prefixes were never freed](bugs/w40-withdrawn-prefixes.md)
- [W41: a briefly wrong inventory ended a regional feed](bugs/w41-region-of-reverted-inventory.md)
- [W42: each attempt leaked its checkpoint while routes were missing](bugs/w42-requests-of-ended-attempts.md)
- [W43: slow readers exhausted the heap](bugs/w43-slow-readers.md)
- [W44: a lagged model was used with another topology](bugs/w44-lagged-model-topology.md)
- [W45: loss at a window's end was not counted](bugs/w45-loss-at-window-end.md)
- [W46: the loss of one of a switch's streams was not counted](bugs/w46-silent-stream.md)
- [W47: idle switches hid the outage of busy ones](bugs/w47-idle-peers-hide-outage.md)
- [W48: template-only switches made the forecast infinite](bugs/w48-exploding-forecast.md)
- [W49: a silent exporter's volume drifted to its peers' mean](bugs/w49-forecast-drift.md)
- [W50: drained and idle switches counted as lost](bugs/w50-idle-switches.md)
- [W51: an export gap delayed alarms by four times its length](bugs/w51-coverage-memory.md)
- [W52 and W53: baselines learned faults](bugs/w52-reference-baselines.md)
- [W54 and W78: route flaps discarded evidence, closed alarms and ended mutes](bugs/w54-route-flaps.md)
- [W55: a topology change closed alarms, raised false ones and discarded evidence](bugs/w55-topology-change.md)
- [W56: a drained link got an alarm in every window](bugs/w56-drained-link-alarms.md)
- [W57: a reverted withdrawal of a spine's routes closed an alarm](bugs/w57-route-withdrawal.md)
- [W58: under packet sampling, a blackhole that returned unrepaired got no alarm](bugs/w58-returning-blackhole.md)
- [W59: port counters suppressed the alarm of a steadily busy link](bugs/w59-usual-port-load.md)
- [W60: ports at a standby speed filled the watchlist](bugs/w60-standby-ports.md)
- [W61: port counters missed one kind of alarm and raised three false ones](bugs/w61-port-counters.md)
- [W62: one understated speed turned congestion elsewhere into alarms](bugs/w62-one-wrong-speed.md)
- [W63: another cause kept a repaired link's alarm open](bugs/w63-alarm-review.md)
- [W64: a host link that slows all its flows was not named](bugs/w64-uniform-slowdown.md)
- [W65: a ceiling on a host link with uniform flows was not named](bugs/w65-ceiling-on-uniform-flows.md)
- [W66: latency near a learned queue delay gets only an advisory (open without port counters)](bugs/w66-latency-near-queue-delay.md)
- [W67: other missed faults (open)](bugs/w67-other-misses.md)
- [W68: false alarms (open)](bugs/w68-false-alarms.md)
- [W68: false alarms on host links (open)](bugs/w68-host-links.md)
- [W68: the false alarms on host links in the weekly mix](bugs/w68-weekly-host-alarms.md)
- [W69: one slow service got a `host_or_link` advisory](bugs/w69-slow-service-advisory.md)
- [W69: a slow network stack raised a `latency` alarm](bugs/w69-slow-stack.md)
- [W70: a drain was called safe on half of the load](bugs/w70-drain-load.md)
- [W70: a wrong MTU and a starved traffic class raised alarms](bugs/w70-mtu-and-traffic-classes.md)
- [W71: Alertmanager paged up to 5 minutes late](bugs/w71-late-pages.md)
- [W72: a muted link was `healthy`](bugs/w72-muted-link-state.md)
- [W73: old windows were presented as the present](bugs/w73-stale-windows.md)
- [W74: alerts were not resolved by a leader whose clock was ahead](bugs/w74-resolutions-and-clock-offset.md)
- [W75: an unconfirmed monitoring status was never corrected](bugs/w75-unconfirmed-monitoring-status.md)
- [W76: one cut-off node masked `WavelineDeliveryStalled`](bugs/w76-stale-gauges-in-rules.md)
- [W77: `HEAD /readyz` was 200 without a majority](bugs/w77-head-requests.md)
- [W78: a mute that was set during a stall ended early](bugs/w78-mute-during-stall.md)
- [W79: a drained uplink's switch "would keep no healthy link"](bugs/w79-drained-uplink-reason.md)
- [W80: the console overstated or omitted](bugs/w80-console-statements.md)
- [W81: a YAML alias was read as its anchor's name](bugs/w81-yaml-aliases.md)
- [W82: semicolon CSV was misread or refused](bugs/w82-semicolon-csv.md)
- [W83: one sFlow packet of 1970 made `analyze` write every window since](bugs/w83-capture-time-gap.md)
- [W84: a template without an end time passed `doctor`, and six smaller decoding errors](bugs/w84-decoding-errors.md)
- [W85: `ReleasedDataTest` depended on a free port](bugs/w85-released-data-test.md)
- [W86: checks had been changed to suit the detector](bugs/w86-loosened-checks.md)
- [A relay that stopped on a failing disk reported a watermark as dropped messages](bugs/watermark-counted-as-dropped.md)
- [A webhook's 204 with a length header blocked its feed](bugs/webhook-status-204.md)
- [windows-1: heavy loss of a few quiet switches made all windows incomplete](bugs/windows-1-heavy-loss-of-quiet-switches.md)
- [windows-2: no wait for unknown senders after a pause of the analyzers](bugs/windows-2-pause-without-wait.md)
- [windows-3: an outage early in an attempt shortened the wait for unknown senders](bugs/windows-3-shortened-wait.md)
- [windows-4: flushes that lose their start or their end left windows complete](bugs/windows-4-flushes-that-lose-a-half.md)
- [windows-5: a timer with drift or jitter made windows incomplete without loss](bugs/windows-5-drifting-timers.md)
- [windows-6: one lost flush at the wrap at 2^32 stopped decoding](bugs/windows-6-loss-at-the-wrap.md)
- [An emoji could crash the YAML parser](bugs/yaml-surrogate-pairs.md)
