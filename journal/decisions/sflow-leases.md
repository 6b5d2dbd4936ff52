# sFlow leases

## Problem

sFlow states no time of day, so two relays can put one datagram into different windows. The step guessed from uptimes and
neighbouring numbers whether a used number was a copy or a reboot. Wrong guesses counted copies twice (W5), refused restarted agents (W4),
and did both for two agents at one address.

## Options

| Option | Result |
| --- | --- |
| A hash of every datagram | Exact, but 45 MB of checkpoint a minute at 150,000 datagrams a second. Not built |
| A lease that names one relay | Not built. Released senders state no receiver, and the holder's id would enter the digest. The partner could not fill the holder's gaps. A new relay would still have no proof that its datagrams are new once the agent has rebooted |
| A superset of all counted datagrams, and nothing else | Never counts twice, but a rebooted agent retraces its earlier numbers and uptimes, and is refused for as long as it ran before |
| That superset, leases held by a series of datagrams, and a token | Chosen |

The token states what the cluster had committed before the datagram arrived. That is a causal fact, so pauses, old spools and wrong clocks
cannot falsify it. A series takes over once its token is later than the last window of the series before it, about 10 s after that one stops.
Senders without tokens, and captures, get a lease from a retained hash that differs.

The worker that has an agent's datagrams advances its leases, and the localizer only stores their bytes. If each exporter gets one active
receiver, that state can stay with the receiver, and a successor proves its takeover with the same token. No entry of the control log is needed.

## Measurements

1,000 random runs for each cell: boots of 20 to 150 s with equal rates, a partner delayed by up to 100 s before it dates its copies, 10% loss at each relay, and 16 recent
hashes, as above 4,096 agents. These predate the check of the boot time below.

| Sender states | Before: runs with a double count | Refused | Now | Refused |
| --- | --- | --- | --- | --- |
| Uptime and token | 331 | 6.4% | 0 | 6.6% |
| Uptime | 331 | 6.4% | 22 | 8.2% |
| Neither | 583 | 6.0% | 226 | 8.8% |

With 2,048 hashes neither version counted twice in 100 runs, and refusals fell from 6.3% to between 0.04% and 0.6%.

For senders that state neither, each step by itself, in runs with a double count: 638 at first; 643 with 16 leases instead of 6; 430 when a series must
advance steadily; 284 to 323 when a recognized copy revokes a right; 261 when a live lease is preferred. Not treating interleaved capture times as a contest gave 279, but cut refusals from 12% to 9%.
Ending a lease of one datagram after a minute, with a substitute for each lost anchor, gave 226. A tolerance of 8 numbers instead of 64 gained nothing.

## Wrong guesses

- A token granted a lasting right. After a restore, messages without a valid token used it, and 4 of 40 simulation seeds counted twice.
- A token of a lost history counted as none, and one more seed failed. It now holds for the windows that both histories share.
- Copies were assumed to reach both relays within 3 s. An independent model delayed one relay's network path, so that its tokens were fresh, and stopped the other: up to 410 datagrams counted twice.
  A token therefore needs a boot time that agrees with it.

## Left open by this design

[sFlow double counts](../bugs/sflow-double-counts.md) closes both, and replaces the rules for a handover.

In each row, the two histories differ only in payload hashes that a checkpoint of bounded size no longer has. Refusing is possible, at the stated cost, and was not chosen.

| Bug | A copy, which counts twice | A new datagram | Cost of refusing both |
| --- | --- | --- | --- |
| network-delayed-sflow-copy | The agent stops at number 3,000, and the network delivers its numbers 290 to 310 again an hour later | The agent stops, boots an hour later, and is first heard at 290 | A switch that reboots while no relay hears it is refused for a quarter of that time, instead of at most 15 s |
| tokenless-sflow-pair | A delayed sender's copies of the first boot have the numbers and times that the second boot would have next | The second boot continues | In captures and from senders without tokens, a rebooted agent is refused for about as long as it ran before |
