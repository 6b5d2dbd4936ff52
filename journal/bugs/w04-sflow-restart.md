# W4: a restarted sFlow agent's datagrams were acknowledged and dropped

Found by an independent model testing the exporters.

**Symptom.** An agent restarted 8 s after its start: 1,250 records acknowledged, 850 counted.

**Cause.** Copies in earlier windows were recognized by the sequence number alone.

**Fix.** The checkpoint keeps hashes too; w05-sflow-copies.md has the design and its cost.

Hashes alone caused a regression, which an independent model found: an agent that restarted during an outage and was first heard at number n had up to n / 4 datagrams
`expired`. Comparing uptimes by number does not help, since an agent that starts the same way twice repeats both. But the capture time less the uptime is a boot time.
Messages now carry the uptime, and each epoch keeps that of its latest datagram. A datagram is new if its agent booted after that capture, or if its uptime went on while its number fell.

A copy that is delayed by more than the agent's whole uptime also seems to follow a boot. The first such copy with a retained hash disables the rule for its epoch,
and it never applies after an uptime of under a minute. Random runs showed two more double counts: a restart that times had proven still made neighbouring copies count, and
a restarted agent's numbers filled gaps of the former epoch. Both are excluded.

**Cost.** 4 bytes for each sFlow message, which has format version 4, and version 2 of the checkpoint section.

**Still open.** Without uptime, as from a sender of message version 3, the n / 4 remains (n / 256 with up to 32 agents). Only a hash of every datagram could tell such a restart from a copy.

**Tests.** `AcknowledgementTest.countsSflowDatagramsOfARestartedAgent`, `SflowStreamTest`, `SflowUptimeTest`.
