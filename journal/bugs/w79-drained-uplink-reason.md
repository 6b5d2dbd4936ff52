# W79: a drained uplink's switch "would keep no healthy link"

Found by an independent model testing the verdicts. After a rack stopped using an uplink, the upper switch kept its route to the rack,
so the link counted as routed. `DrainSafety` took the minimum over the rack's groups with that link, of which there were none, as 0.

If only the other end routes over a link, its group is now the switch's routed links to the same tier. The link's state is still not
`drained`, because a route uses it. The fix has no cost.

Test: `DrainSafetyTest.countsTheUplinksOfARackThatNoLongerRoutesOverTheLink`.
