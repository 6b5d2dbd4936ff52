# N1: cut-through switches spread one link's errors over the fabric

**Problem.** Input errors in two samples raised an alarm. A cut-through switch forwards a frame before it has read the checksum, so one uplink
that damaged 3% of its frames raised 17 false alarms on the links behind it.

**Options.**

| Option | Result |
| --- | --- |
| Subtract the sender's output errors | Not built. A switch need not count the damaged frames that it sends, so a zero proves nothing |
| An inventory column for cut-through | Not built. The mode can depend on the two ports' speeds and on load, and a wrong default is unsafe |
| Alarm only on the link with the most errors | Not built. Any chronic bad link would hide all others |
| Conservation at the sending switch | Chosen |

A switch forwards no more damaged frames than it received, and at no higher rate than that of its worst input. Errors beyond twice either bound are
the link's own. Ports are polled at different times, so the test waits until every other port has a sample from after the errors began. The first
design compared with the start of the link's latest interval. That time moves with each sample, so ports that are polled three times as rarely would never all be fresh at once;
the port now keeps the start of its series of errors.

If only the racks send counters, the spine's inputs are unknown. Its other outputs are then the control: like errors there mean a common source.

**Cost.** Where errors may be forwarded, slow flows decide as they do without counters. Two mild faults in series, or on two outputs of a switch without counters, lose their alarm from errors alone.

**Test.** `ForwardedErrorsTest`.
