# audit-2: the second of two sFlow agents behind one address was refused for good, at coverage 1.0

Found by an independent model reviewing the history of the tests.

**Symptom.** With a lag beyond the retained hashes, up to a quarter of the records were refused in complete windows.

**Cause.** Hashes expired by count, often within seconds, and tokens help only after 10 minutes. The refused numbers left no gap, because the first agent had
sent them.

**Fix.** Hashes of concurrent series, and of an agent's first 630 s, are kept for 630 s. They share a budget of 2^20, and a busy agent gets what the quiet ones
leave. A refused datagram that lies only in reused leases counts as missing records.

Other refusals do not count as loss, because the true copies of a relay with a clock offset are refused too.

**Test.** `AgentLeasesTest.countsTheSecondAgentBehindOneAddressWhateverItsLag`, and `SflowHistoryTest`.

**Cost.** At the full budget, the checkpoint and the first query grow by 6 to 8 MB. That lasts for up to 21 minutes after agents boot.
