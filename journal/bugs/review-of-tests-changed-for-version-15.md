# Review of the tests changed for analysis version 15

A model that wrote none of them read every removed or changed line of tests, scenarios and checkers between e8a2e242 and 9c0ad82d. None is weaker in substance, and no file was deleted.

- `Availability`, `OfflineComparison` and `RelayPairRun` are stricter.
- `PastMonitoringTest` failed once on an overloaded machine, because the live answer waits only 1 s for its verdict. It now repeats such a request. The first version also repeated requests for the past, which have no such timeout; that was undone after the review.
- The new lines of `known-failures.txt` excuse no run of `runs.txt`.
