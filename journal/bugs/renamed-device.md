# Renaming a device discarded its baselines

**Found by** an independent model testing the operator's tools. A rack switch was renamed as three of its host links got 20 ms of latency, and none was named in 180 s.

**Cause.** Devices were matched across a topology change only by name, so their links started anew and learned the faults as normal.

**Fix.** A device whose name is gone continues as the device with a new name and its address. A switch without an address is matched by its link ids and ifindexes.
A host that replaces another on the same port with the same address therefore inherits its baseline, like a host whose workload changes.
An advisory names its device, so a renamed host's is superseded and raised again under the new name.

**Cost.** No stored format changes. Speed was not measured.

**Test.** `RemovedBaselinesTest.keepsTheBaselineOfRenamedDevices`. In `restoresABaselineWithinAnHour`, the wrong host now has its own address, since it would otherwise be a renamed one.
