# W61: port counters missed one kind of alarm and raised three false ones

**Found** by an independent model testing inputs. Old symbol errors hid new FCS errors. Output errors, one burst after a single error, and one wrong `ifSpeed` each raised an alarm.

**Cause.** The decoder took the maximum of cumulative counters. The monitor counted both directions, required the error rate of the latest interval only, and believed one sample's speed.

**Fix.** Symbol errors count only if no frame counter has any. Only input errors count, and both intervals need the rate. Without slow flows a speed needs two samples, and it is ignored if the octets between them exceed it. A repeated sample of a switch that has not refreshed its counters no longer ends a series of errors.

**Cost.** A reduced speed that slows no flow is named one polling interval later. The message still has one error counter: if a switch leaves FCS errors out of `ifInErrors`, a larger old `ifInErrors` hides them.

**Test.** `PortAlarmsTest` and `SflowCounterSampleTest`.
