# sFlow samples beside IPFIX turned host-link alarms into advisories

**Found by** an independent model testing the inputs. Enabling sFlow for port counters usually enables flow samples too.

**Symptom.** With 3% loss, all host-link alarms became advisories in 2 of 5 seeds, and `doctor` reported `sampling_intervals` although both intervals were right.

**Cause.** Both exports of a switch counted. Its load doubled, and packet samples were read as whole flows, by the inventory's `sampling_mode`.

**Fix.** `SampleFilter` removes the samples of a switch that has flow records. With `sampling_mode` `flow` the exporter's model remembers that until its records have decayed,
because a sparse or periodic export leaves windows without a record. With `packet` either export may be the intended one, so the records must stand for a tenth of
the samples' packets. That is decided for each attached sender: decided for the whole switch, NetFlow on two of eight ports hid the faults on the other six, as an
independent model showed (`countsTheSamplesOfAHostWithoutFlowRecords`).

**Rejected.** Ignoring all samples under `flow` would blind a switch that has only sFlow and the wrong mode.

**Cost.** The samples still count for coverage.

**Tests.** `SampleJoinerTest.countsSamplesOnlyIfFlowRecordsLackTheirTraffic` and `samplesCountAgainOnlyOnceFlowRecordsHaveLongEnded`.
