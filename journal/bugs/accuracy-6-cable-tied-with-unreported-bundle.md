# accuracy-6: unreported members of another bundle withheld a reported cable's alarm

Found by an independent model testing accuracy. Behind an opaque hash, a cable that both ends report dropped 3% of its packets and hurt 899 to 1,374 flows. It got only a `link_set` with the cables of another plane, whose switches report only their bundles.

**Cause.** The ACKs of the slow flows may cross those other cables. `OpaqueExposures.estimateMaxRates` allowed a link without known paths to affect all of its flows, although the flows whose data may cross it were fast. The faulty cable therefore gained no margin over it.

**Fix.** A hash spreads ACKs as it spreads data, however unevenly. If a flow's data is known to cross the candidate, a rival on its ACK path is therefore bounded by twice the upper bound of its rate for data. The reported case gets its alarm after 70 s.

**Tests.** `RedundantCablesTest.namesALossyCableIfOnlyAnotherBundleHasUnreportedMembers`, and its control `namesALossyCableBehindAnOpaqueHash`.

**A regression of this fix.** The bound first applied to every alternative. With opaque hashes and two exchanged ifindexes, the fault then lost its `link_set`, which `StaleIfindexesCommandTest` showed. The bound rests on the alternative's counted data flows, which such an inventory makes wrong. It now applies only to redundant cables and to links in maintenance.
