# connectors-10: another site's counters raised a false alarm

**Found by** an independent model testing the connectors. Errors of `leaf1.west.example.net` alarmed a link of the
eastern `leaf1`.

**Cause.** Any domain matched, and nothing checked that a device had only one target.

**Fix.** `TargetMatcher` accepts a match without the domain only if no other host name of that source matches the
device. It remembers targets for a day, since otherwise the foreign target would be the only match while the right one
is down. The check is per source, because SNMP and node_exporter often reach one switch by different domains. Two
switches with the same `instance`, told apart only by another label, had their values mixed; a port with several recent
series in one job is now omitted too.

**Cost.** An ambiguous device has no counters until `labels` selects its target. A foreign target that is the only one
ever scraped still matches.

**Test.** `CounterPollerTest.omitsADeviceThatTwoDomainsMatchEvenWhileOneIsDown` and
`prefersAWholeNameOrAnAddressToANameWithADomain`. `CounterConnectorTest.omitsAPortWithSeveralRecentSeriesInOneJob`.
