# two-sflow-agents: two agents behind one address counted twice or not at all

Found by an independent model testing the relay.

**Symptom.** Two agents with sub-agent 0 on one switch, among 4,200 streams: a relay pair counted 12,012 of 12,000 records, and `analyze` refused 200 of 23,200.

**Cause.** Both are one stream. Agents that were first heard together shared an epoch, whose hashes follow only the higher numbers. A reused number was evidence only against an earlier
epoch, so an agent that another overtook was refused from then on.

**Fix.** In a stream's first two minutes, a jump of both number and uptime starts another epoch. A datagram prefers the epoch of its own boot, and a reused number counts against any other epoch.
In 600 random pairs of agents with copies, the runs with an error fell from 350 to 16, double counts from 1,873 to 34, and refusals from 83,441 to 303.

**Rejected and failed.** Adding the agent address to a message's identity would separate them exactly, but a copy from a sender without it would count twice. Starting an epoch at such a jump
at any time hurt single agents: with a reboot and two relays up to 50 s apart that both have long outages, 28 of 1,500 runs had an error instead of 16. With the limit of two minutes, 19 have.

**Still open.** The remaining errors occur once, when one agent's numbers enter the other's. Distinct sub-agent ids avoid them.

**Cost.** Three more of those 1,500 runs with a single agent had an error. Speed was not measured.

**Tests.** `SflowUptimeTest.countsTwoAgentsBehindOneAddressOnce` and `countsTwoAgentsOnceWhenOneOvertakesTheOther`.
