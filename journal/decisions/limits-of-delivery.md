# Reported losses on the way to the cluster that are intended

An independent model listed these after reading the manual. Each was examined and left as it is.

| Id | Behaviour | Why it stays |
| --- | --- | --- |
| cluster 30 | sFlow from any address counts if it states a listed agent address | The manual promises it, for replicators and for agents that send from a management port. No export format is authenticated, so only a firewall protects a relay. Binding an agent to its first source would drop records when a replicator fails over, and would lock the switch out if a forger came first |
| cluster 17 | A sender that is silent for 10 s, or 12 s behind, gets `late` for the windows that close meanwhile | It cannot be told from a dead one. Waiting breaks P4, and counting its records later changes a published window. They are not acknowledged, and coverage shows them |
| cluster 17 | An owner sheds what exceeds its buffer in one window | The alternative is to run out of memory on every attempt. The excess is `late`, and lowers coverage |
| cluster 19 | SIGKILL, power loss and a full spool lose datagrams | Nothing had acknowledged them, and no sync could save those in the socket. A pair of relays covers all three |
| cluster 19 | A switch that numbers or packs separately for each relay counts twice | Its messages differ, and are each counted once. Records have no identity, so equal ones can be two flows or samples. Such a switch needs a replicator. The clock of an sFlow relay is now checked (future-sflow.md) |
| cluster 10 | A step that fails four times loses its window, and later the checkpoint | The step is deterministic, so the alternative is never to publish again. Nothing of the window is acknowledged, the line has `failure`, and every node agrees. Kills no longer count (w14-kills-during-a-step.md) |
| relay clock | `clock_error_ms` is 0 if the clock was wrong from the start | It is defined as the part of a step that is not followed. An offset that costs IPFIX or NetFlow messages is reported with their refusal |
