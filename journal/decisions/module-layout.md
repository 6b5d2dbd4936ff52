# Module layout

**Problem.** `analysis` had 48,000 lines, the production jar held the simulator and the benchmarks, and `cluster` depended on the
relay in order to get the protocol.

**Decision.** One scripted move, guided by the graph of class dependencies, with the golden digests as the check that nothing changed.

| Question | Options | Choice |
| --- | --- | --- |
| Where do settings, the checkpoint and the verdict go? `coverage` and `detector` both need them | Into `coverage`, into `common`, or a module of their own | `window`. In `coverage` nobody would look for the alarm feed, and `common` would have needed `fabric` and `flow` |
| How does the product's command line find the tools? | A second main class with a fat jar; a `Class-Path` entry; a service | `CommandProvider`, a service. The launcher appends the 1.3 MB `waveline-tools.jar` for four commands and the help. The ahead-of-time cache allows entries after the trained class path but not before it, which rules out `Class-Path`; a second fat jar would add 48 MB |
| The training run needs a simulated dataset | Train with both jars, or simulate first | Simulate first, so that a node's class path has no tool |
| Tests of the commands need the simulator, whose commands need `cli` | A cycle of test scope, or a module of tests | `tools/system-tests`. It also separates the slow tests from the unit tests |

Moving `TopologyChange` and `ParallelLinks` into `detector.topology` removed the cycle of five packages around `baseline`.
