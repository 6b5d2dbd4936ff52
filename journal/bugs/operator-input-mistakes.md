# operator-input-mistakes: four inputs were misread or refused unclearly

**Found by** an independent model testing the operator's tools.

**How it showed.** A maintenance with a past `--from` and a `--duration` ended that long after the present. The console dated a time of day with an offset, or during an outage across midnight, a day early. An `authorization_file` in UTF-16 gave "Input length = 1", and an empty one was accepted. A no-break space after a YAML key was reported for another line.

**Cause.** The start was raised to the present before the duration was added, and the day was that of the latest window in UTC. The other two had no check.

**Fix.** A duration counts from the given start, and a time of day is its latest occurrence. The errors name the file, the line and the cause, and a byte order mark is skipped.

**Cost.** A node with an empty `authorization_file` no longer starts.

**Test.** `MaintenanceApiTest.countsADurationFromAStartInThePast`, `ConsoleStatementsTest.datesATimeOfDayWithAnOffsetByItsLatestOccurrence`, `ReceiverTest` and `YamlTest.namesTheLineOfANoBreakSpaceAfterAKey`.
