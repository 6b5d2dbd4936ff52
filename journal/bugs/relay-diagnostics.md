# Faults in a relay's diagnostics and listen addresses

Found by an independent model testing the relay.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| After a pause of 30 s, exporters were blamed for `clock_offset` | The time in the socket buffer was taken for theirs | Messages exported during a pause are `late`, and the pause is logged | `IntakeTest.blamesNoExporterForItsOwnPause` |
| 100 unknown exporters hid all other problems | One limit for all kinds | A limit for each kind | `IntakeTest.reportsAClockOffsetAmongManyUnknownExporters` |
| Listening on `0.0.0.0` and `[::]` failed | Both bind one dual-stack socket | It is bound once | `RelayTest.acceptsBothWildcardAddressesOnOnePort` |

**Cost.** Not measured.
