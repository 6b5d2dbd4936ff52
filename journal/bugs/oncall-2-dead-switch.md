# oncall-2: a switch that stopped forwarding got healthy cables alarmed

Found by an independent model testing the FRR fabric. After the right `switch` advisory, two cables of the spine got alarms with the symptom `unknown`.

**Cause.** Other links explained all slow flows of those cables, so their samples were empty. `UnknownCause` took an empty sample for one with imprecise durations and stood aside, and nothing else opposed a fault without any evidence.

**Fix.** An empty sample loses to the unknown cause. Durations without a symptom raise no alarm. `FailingSwitch` withholds any conclusion whose slow flows a recently proposed switch accounts for, unless the link has slow flows that avoid the switch or a higher rate.

**What failed.** Of two switches that explain each other, the one with more slow flows was kept at first. A dead switch does not meter its own flows, so its partner won. The higher rate now decides. A switch that only one window had proposed withheld the `link_set` of a real fault in the scenario `mice`, so it takes two.

**Cost.** A milder fault on the paths of a failing switch was named only if a tenth of its slow flows avoided that switch. That became [detector-3](detector-3-failing-spine-hides-link-fault.md).

**Tests.** `CoreLinkCausesTest.findsNoFaultInASampleWhoseFlowsOtherCausesExplain`, `SignaturePolicyTest.raisesNoAlarmFromDurationsWithoutASymptom` and `FailingSwitchesTest`.
