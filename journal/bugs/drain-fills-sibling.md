# W68: a drain filled the remaining uplink, which got an alarm

**Found** by the weekly mix of `operations`: 2 false alarms in 29 switch drains (`week:9600013428`), and 3 in 400 drains of a dense scenario.

**Cause.** Congestion needed a rise of the exported load. These links were usually 55 to 75% full and had 1.3 to 1.7 times their usual flows, but their exported load did not rise: a full link slows
the large flows that carry most bytes, and the sampled load of 15 s is noisy. No rise counted 24 nats against congestion. We did not test whether the last release fails on that seed too.

**Fix.** A core link also counts as full if its usual load, scaled by its new flows, reaches 75%. The factor counts from 1.2, and up to 2, so that a scan does not fill a link.

**Cost.** In 24 runs with 134 faults amid 96 drains of busy fabrics, false alarms fell from 3 to 0 and alarms from 110 to 109, together with [the changes for bulk copies](shallow-core-queues.md).

**Failed.** Using the scaled load below 75% too lost one more fault. It also removed the one false alarm of the five that is left: a spine link beside three overlapping drains, whose scaled load is 44%.

**Test.** `CoreLinkCausesTest.findsNoFaultIfReroutedFlowsFillALinkWhoseExportedLoadIsUnchanged`.
