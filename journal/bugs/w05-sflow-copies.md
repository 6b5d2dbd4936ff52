# W5: sFlow counted twice in a relay pair

Found by an independent model testing the relay.

**Symptom.** With one relay paused for 16 s, 5,912 records were sent and 6,880 counted. With a clock 20 s ahead, all counted twice.

**Cause.** A relay dates sFlow by its own clock, and counted sequence numbers were kept for two windows.

**Fix.** A hash for every datagram is too large: 150,000 datagrams a second would add 45 MB of checkpoint for each minute. But an
agent's counted numbers form a few ranges however long it runs, so `SflowHistory` keeps them all. What remains is to tell a restart
from a copy. For that it keeps the hashes of the newest datagrams, and four for each doubling of the distance from the newest and from
number 0. A datagram without a hash to compare follows its nearest neighbour that has one. If that is no restart, it is not counted,
and is answered `expired` through the manifest, since nothing proves that it is a copy.

At first any unused number could join an epoch and move its head back. An independent model showed that a restarted agent's number 1 then
swapped the epochs' roles, and 80 copies counted. A head now only rises, and only a number that was really used again is evidence of a restart, against the one epoch that had it. With a restart, a delayed partner and 10% loss at both relays, weaker forms of that rule counted copies in 956 and in 25 of 2,000 random runs, and this one in none.

**Cost.** A new checkpoint section, also sent with the first query: under 2 KB for each agent, and up to about 1 MB of further hashes in
all. Earlier checkpoints supply their two windows of numbers. Without the uptime (w04-sflow-restart.md), a restarted agent that is first heard at a number n that was counted within a day can have about n / 4
datagrams refused, if no window before then reaches a retained hash. That holds above 2,000 agents; with up to 32 the hashes are denser, and it is n / 256.

**Limits.** The uptime shows that a copy precedes its epoch's latest datagram, at any delay up to 24 days. A copy that is over a day late still counts again
if it has no uptime, since its input then equals that of a restart, or if its numbering ended over a day ago. An agent with a constant number is remembered for 16 windows.

**Tests.** `AcknowledgementTest.countsNoDelayedSflowCopyAndAcknowledgesOnlyTheRecognizedOnes`, `SflowStreamTest`, `SflowUptimeTest`.
