# W4: a restarted sFlow agent's datagrams were acknowledged and dropped

Found by an independent model testing the exporters.

**Symptom.** An agent restarted 8 s after its start: 1,250 records acknowledged, 850 counted.

**Cause.** Copies in earlier windows were recognized by the sequence number alone.

**Fix.** The checkpoint keeps hashes too; w05-sflow-copies.md has the design and its cost. The agent's uptime would not have helped:
an agent that starts the same way twice repeats its uptimes with its numbers.

**Tests.** `AcknowledgementTest.countsSflowDatagramsOfARestartedAgent`, `SflowStreamTest`.
