# Two stale ifindexes blamed a healthy link

**Symptom.** A switch had exchanged the ifindexes of two uplinks. Its hash was unknown, so Waveline trusted the reported egress interfaces,
and raised an alarm on the healthy link. Port counters did the same. The records alone cannot show this: they fit the wrong inventory exactly.

**Fix.** Switches also export the name of each ifindex, in options records (element 82) and in sFlow's port name structure (1005). Messages now carry
these names, workers compare them with `links.csv`, and the localizer keeps the mismatches. The links of a mismatch are published as a set.

| Question | Options | Choice |
| --- | --- | --- |
| Repair or doubt? | Map the reported ifindex to the link with that name; or widen the location | Widen. Routes name ifindexes too, and nothing says whether their source has the old or the new numbers |
| What is kept? | Every reported name, for 620,000 ports; or only mismatches | Only mismatches. A wrong inventory is therefore noticed at the switch's next report, not when it is loaded |
| When does a mismatch end? | At a matching report; or at a change of the inventory, or after an hour | The second. The first would put every port into every summary |
| Names of another convention | Count every difference; or only a name that the inventory has elsewhere, or one of the same pattern | The second. `Et1/7` abbreviates `Ethernet1/7`, but abbreviations keep their case, because SONiC has both `eth0` and `Ethernet0` |

**Wrong at first.** With only the counters of a host port, the widened fault was not published at all, because a set needed recent slow flows.

**Not covered.** Names in flow records and names of over 32 bytes are not read.

**Tests.** `StaleIfindexesTest`, whose first two tests raised the alarm on the healthy link before the fix, and `InterfaceNamesTest`.

**An earlier alarm stayed open (known-14).** The names were consulted only before an alarm. Now every open alarm is tested against them in each window, ends as `relocalized`, and gives way to the `link_set`.
An alarm stores whether addresses or a port's counters located it, because addresses identify a host's only link whatever its ifindex is. `endsAnEarlierAlarmOnceTheNamesContradictTheInventory` and
`endsAnEarlierAlarmFromTheCountersOfAStaleHostPort` failed before.
