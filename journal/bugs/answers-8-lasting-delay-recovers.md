# answers-8: the alarm of an unrepaired delay ended as `recovered` under packet sampling

**Found by** an independent model testing the published answers. A bundle member added 20 ms in one direction for good, with sFlow and without counters. Its alarm or advisory ended as `recovered` within six minutes in 9 of 14 seeds.

**Cause.** The sampled spans make such flows only mild outliers, about 40% of the link's flows throughout. The baselines learned them in two ways.

- An alarmed link's flows were left in the fabric's rates, on the assumption that they are masked. Those of a link with uncertain paths, such as a bundle member, are not. The expected share of mild outliers rose from 14% to 20%.
- Only deeper outliers freeze the other links on their paths, so those links learned the fault's flows, and then explained them.

**Fix.** The flows of such a link stay out of the fabric's rates and the peer groups until it begins to recover. A core link with an alarm or advisory also freezes the baselines of the other links of its two switches.
Freezing every link that one of its mild outliers crosses was not chosen, because a link would then learn only from its windows with few outliers.

**Result.** None of the 14 recovers in 420 s, and all 14 have an alarm instead of 12. Six links that were repaired recover after 35 to 85 s, against 30 to 90 s before.

**Wrong symptom.** All of those alarms had the symptom `blackhole`, because a stall of 200 ms fits the coarse spans better than a delay does. Without precise durations or unanswered attempts, such a fit is now published as `unknown`. The alarm policy still judges it as blocking.

**Test.** `LastingDelayTest`.

**Cost.** While such a fault is named, the links of its switches learn nothing, as they already did beside a fault with deeper outliers.
