# The tests that were changed for analysis version 14

Independent models read the changes to existing tests from 9bc44e4c to c3660aa8, each in one area. They did not run them. They found one weaker test.

| Test | Change | Result |
| --- | --- | --- |
| `CoreLinkCausesTest` | The expected failure of accuracy-10 was replaced, because its input equals that of bursts in a deep buffer | The reason holds, but the replacement was weaker. `PartlyLoadedLinksTest` now runs the reported case, and fails without the fix |
| `BurstCoverageTest` | Two failing seeds of new rows were replaced by passing ones | Both are back. One passes after a fix, and one is an expected failure of netflow9-lost-size |
| `SenderTrackerTest` | It calls the method that now runs the timer | As strict |
| `RouteDerivationTest`, `DrainGrantPropertyTest` and three classes of the detector | The same cases run in several threads | As strict |

After c3660aa8, `RenamesTest.drainOfARemovedCableDoesNotFollowTheCableThatTakesItsId` changed as states-2 describes. Nobody else has read that change.
