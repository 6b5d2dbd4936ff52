# VXLAN between switches

**Problem.** Where rack switches encapsulate, transit switches hash the outer header. Its source port is not in an inner flow's record, so the links above
a rack's uplink carry the same inner flows as far as the records show, and a fault there got only a `link_set` advisory.

**Options.**

| Option | Result |
| --- | --- |
| Learn the transit switches' hashes from inner flows | Not possible: the key is not in the record. No hash is learned for such a switch |
| Join an outer record to its inner flow | Not built. Transit switches sample other flows than the racks do, so few records would have a partner |
| Count an outer record as slow if its size and duration resemble those of the fault's slow inner flows, and compare sibling links by that count | Chosen (`TunnelScores`). The definition is the same for all siblings, so it favours none |

Siblings are compared by odds as well as by rates, because the rates differ little when most flows are slow.

**Result.** At 247330fb, 8 runs of `vxlan` from seed 3500000 had 33 clear faults: 20 alarms, 2 `suspected_fault` and 11 `link_set` advisories, and no false alarm.
There is no paired run without the outer records. Several faults in one plane still get only a `link_set` advisory.
