# oncall-4: 30% to 50% loss on a host link got no alarm, and was called latency

Found by an independent model testing the FRR fabric. 5% loss got its alarm in 24 s.

**Cause.** The timeout model lost 15% of the retransmissions at any rate, so a delay of 350 ms fitted heavy loss better than timeouts did. Even a fit of loss failed three checks of the policy. Under 10% of the flows are undelayed at such loss, and two margins were shares of the evidence against a healthy link, nearly all of which any slow enough cause has. The summary printed a mean count as a share.

**Fix.** The share of lost retransmissions grows with the timeout rate, and the search also starts from a series of 200 ms timeouts. Timeouts in most flows have the symptom `loss`. After four wins with 40 nats for such a series against a standing queue, the policy uses absolute margins.

**What failed.**

- The first version raised false alarms for idle timeouts of 117 to 209 ms, on three hosts in one of five runs with 550 host events. There is now no alarm if one fixed wait beats the series, and a fit of one timeout in most flows is excluded.
- Requiring the series to beat a fixed wait withheld the alarm for 20% loss on real TCP, where it loses by up to 7 nats. The idle timeouts mostly won by over 50, so the limit is 20.
- The wide spread of the new model fitted what is left after a slow host's factor is divided out, and raised an alarm for a host that waits 600 ms. That fit now counts as model error.
- A queue that may spare some flows fitted real loss of 30% within 35 nats. The comparison is now with a queue that delays all flows.
- The new model broke tests of packet sampling and of 35 ms timeouts, so it applies to neither.

**Cost.** In the run above, a second host of one idle-timeout event gets a `flapping` alarm, where congestion had been 1 nat short of being ruled out.

**Tests.** `HostSymptomsTest.raisesALossAlarmForHeavyLoss`, `raisesNoAlarmForAHostWhoseFlowsWaitAsLong`, and two in `SignaturePolicyTest`.
