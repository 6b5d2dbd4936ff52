# Rows of the limits that are open bugs

An independent model compared each row of `docs/limits.md` at e8a2e242 with the journal. A row is a limit only if two states have equal inputs, or waiting is the only right answer.
These rows are neither, or have a safe answer that Waveline does not give, and had no known issue. No fix was tried.

| Id | How it shows | Cause, and why it is no limit | Expected failure |
| --- | --- | --- | --- |
| [repeated-stops](repeated-stops.md) | Three stops of a switch raise an alarm on its only uplink | An advisory would be right for both states | `three-stops:1938` in `known-failures.txt` |
| dominant-host | A faulty uplink whose slow flows are nearly all of one host with several cables gets only a `link_set` | `CablesInSeries` adds that host's cables without evidence, although its healthy flows over the switch's other uplinks rule them out. It is the cost of [that fix](host-cable-blames-uplink.md) | `DominantHostTest.raisesTheAlarmOfAnUplinkThatOnlyOneHostUses` |
| discarded-requests | An unnumbered route request that is repeated after 100,000 others can bring back a replaced route as known | Its [digest](repeated-route-request.md) was discarded to bound memory. One request earlier, the route becomes unknown | `RouteRetentionTest.repeatOfADiscardedRequestRestoresNoReplacedRoute` |
| discarded-withdrawals | After over 100,000 withdrawals, a new prefix that is over an hour late is unknown until its next line | The [withdrawals](w40-withdrawn-prefixes.md) that would decide it were discarded to bound memory | `RouteRetentionTest.lateRouteOfANewPrefixTakesEffectAfterWithdrawalsWereDiscarded`, which had been removed |
| derived-host-routes | While one link of a host with several switches is down, `routes derive` states routes over that switch as known. With host routes they are wrong | MLAG and host routes [have equal inputs](known-17-doubtful-link.md#host-links), but `possible_next_hops` would be right for both. It would cost MLAG fabrics their exact traces toward that host | `RouteDerivationTest.statesNoKnownRouteOverTheSwitchOfAHostLinkThatIsDown` |

The row about a relay that starts during an outage was left to its own fix. The other rows have equal inputs, wait, or already have a known issue. That is from reading their journal entries, and was not run.
