# reused-address-taken-for-rename: a new device with a removed device's address passed for that device

**Found by** a model reading the fix of renamed-device.

**How it showed.** One inventory removed a switch or a host, and added another with its address on other ports. `TopologyChange.mapDevice` mapped the one to the other, which is what moves a device's maintenance, loads and learned hashes.

**Cause.** The address alone identified a renamed device.

**Fix.** A renamed device must also keep one cable: it reaches a former neighbor at the same port of that neighbor, or by a link with the same id.

**Cost.** A host that is renamed and moved to another port in one change is a new host, unless its link keeps the id and the switch.

**Test.** `TopologyChangeTest.mapsADeviceByItsAddressOnlyIfItKeepsACable`.
