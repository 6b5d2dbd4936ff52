# A trial of the guide to adding a cause and a connector

The question was whether someone who has not read the detector can add a cause and a connector, and measure the cause, from
[Development](../../docs/internals/development.md) and [Extending](../../docs/internals/extending.md) alone. A model that knew only the simulator
tried it on commit 13c2ae9e. It also opened the classes that the pages name, and had read the page on evaluation, to which they link.

The cause was `FrozenHost`, which is now the guide's example. The connector read devices and cables from a mock REST service. Neither was kept.
Both were working within ten minutes, but **the guide's measurement led to the wrong decision**.

## The measurement

| Measurement, without the oracle | False alarms | Events with `suspected_fault` | Faults named | With an alarm |
| --- | --- | --- | --- | --- |
| The old example: 240 pauses, 80 lossy host links | 1 → 0 | 8 → 3 | 62 → 62 | 39 → 39 |
| The new example: 160 pauses, 37 flapping links, 43 blackholes | 0 → 0 | 7 → 2 | 80 → 57 | 42 → 13 |
| `faults` and `week-stratified`, one seed from 1,000,000: 90 faults | 0 → 0 | | 87 → 83 | 71 → 67 |

On the old example the cause looks like a free gain, because loss does not resemble a pause. It really takes the alarm from 29 of 37 flapping links.
The old step 5 would have listed four of those, but the totals of `--against` had no count of faults at all under `--no-oracle`.

## What failed or was unclear

| Step or sentence | Problem | Change |
| --- | --- | --- |
| The example scenario | Its faults could not show the cost, and began after 60 s, although evaluations allow 180 s for learning. Its event already has a cause, and is of the kind for which the page advises against one | Faults that resemble the event, from 180 s. The page says that the example is a bad cause |
| "The report lists the false alarms and the named faults" | It has ten tables. One false alarm in 240 events measures nothing | The page names two tables, and the more frequent `suspected_fault` |
| `--output before` | Leaves untracked files in the checkout | Paths in `/tmp` |
| "`CpuQuota` is a short example" | It is 96 lines of circular statistics | A complete example in the page |
| "negative if the cause fits better" | Suggests that 0 is neutral. In fact, any evidence below `ln(2 × weekly count)` blocks the alarm | Stated, with its derivation |
| "the category of the conclusion" | Not understood. Nine values without documentation, which decide about advisories | A table |
| "compare both commits", "the cases `faults` and `week-stratified`" | No command, no cost, and no mention of `--against`. `faults` is a suite | Commands with a second worktree, and their CPU time |
| `--against` with `--no-oracle` | All totals of faults were empty | Two rows for all faults inside the promise, with `ChangesTest` |
| "Add a test" | No hint of `TestLink`, and no way to run one test: `bin/test --unit -Dtest=X` failed in the first module without X, and `--projects detector` failed too | `bin/test --unit` accepts `-Dtest` |
| `mvn` | Fails with an unrecognized JVM option where the default JDK is older | The page says which commands need `JAVA_HOME` |
| "add it as a component of the connector's configuration record" | The record was not named. The new key was then refused with "expected exactly one of the keys lldp and netbox" | The records are named, and extending that check is a step |
| "Use `JsonApi`" | It needs `HttpSettings`, and the interfaces are package-private. Two types are called `RouteSource` | Stated |
| "The constructor of `CounterConnector`" | Found by reading: its list had the type `PrometheusSource`, so no other source fitted | It holds any `CounterSource` |
| Running a new source | No command | Added |
| "A checkpoint section ... is relearned unless the earlier one is read too", "Summaries", "digest", `OLD` | Not understood | Rewritten with their definitions |

## The check

The scenario, the Java code and the commands of steps 1, 3 and 4 were extracted from the new page and run in a fresh clone, with another directory in place of `/tmp`.
They gave the second row above again. The two commands of the third row had been run on copies of the builds.
No source of routes or port counters was written, so those rows of the guide were checked only against the code.
