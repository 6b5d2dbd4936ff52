# accuracy-6: unreported members of another bundle withhold a reported cable's alarm

Found by an independent model testing accuracy. Behind an opaque hash, a cable that both ends report dropped 3% of its packets and hurt 899 to 1,374 flows. It got only a `link_set` with the cables of another plane, whose switches report only their bundles. The bug is open.

**Cause.** This comes from reading the code. The ACKs of the slow flows may cross those other cables. `OpaqueExposures.estimateMaxRates` allows a link without known paths to affect all of its flows, although the flows that are reported on its bundle are fast. The faulty cable therefore gains no margin over it.

**Possible fix.** The flows that are reported on a bundle could bound the rate of its members. This has not been tried.

**Tests.** `RedundantCablesTest.namesALossyCableIfOnlyAnotherBundleHasUnreportedMembers` is an expected failure. Its control, `namesALossyCableBehindAnOpaqueHash`, reports all members and gets the alarm.
