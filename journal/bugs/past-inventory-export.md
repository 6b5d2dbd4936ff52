# past-inventory-export: exports for a past time used the present inventory

**Found by** an independent model testing the operator's tools.

**How it showed.** After two ifindexes were swapped, `topology export --from-ms` of an earlier time wrote the new inventory without a warning, and `analyze` of that period lost its alarm.

**Cause.** The command and the API raised every past time to the next window. `topology settings --from-ms` did the same, and `routes export` restricted past routes to the present cables.

**Fix.** `TopologyHistory` finds the version of any time in the state or the archive. A topology or settings that are no longer retained are refused. `routes export --from-ms` uses the inventory of that time, and warns of a change within the period. The same mistake was in `links?id=`, in described open events and so in the console's findings, and traces ignored `window_ms`. A `from_ms` in seconds is refused.

**Cost.** `routes export --from-ms` omits switches that were added later, with that warning. Replaced settings are not archived, so they are refused after an hour.

**Test.** `PastInventoryExportTest`, `PastStateTest`, `ArchivedHistoryTest` and `ConsoleStatementsTest.namesThePortsThatACongestedLinkHadAtTheSelectedTime`.
