# `explain` refused an exact interface name

**Found by** an independent model testing the operator's tools. `explain Ethernet1/90` denied a port that exactly one link had.

**Cause.** The check against partial matches accepted only link ids, devices and ports with a device's name.

**Fix.** It also accepts a whole interface name. One that matches several links is reported as ambiguous.

**Cost.** Not measured.

**Test.** `OnCallCommandsTest.inspectsAndSupersedesAnAlarm`.
