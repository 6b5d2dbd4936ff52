# relay-3: removing a switch that still exported stopped all alarms for 10 minutes

Found by an independent model testing the relay.

**Symptom.** After one of eight racks left the inventory, coverage was 0.873 for 600 s.

**Cause.** The switch was retired for one window only. Its last messages created a new model, whose silence was then forecast as loss.

**Fix.** Every exporter outside the inventory is retired in every window, and gets no forecast. Its gaps still count.

**Test.** `TrueCoverageTest`, with `REMOVAL`.

**Cost.** The silence of an unlisted exporter no longer lowers coverage. Relays refuse such exporters anyway.
