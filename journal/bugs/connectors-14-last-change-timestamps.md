# connectors-14: A switch that stamps values with their last change was never known

**Found** by an independent model testing the connectors, from a public report about Arista EOS.

**Symptom.** The sampled host name arrived every second with the time of the boot. The switch stayed unknown, and the reason blamed its clock.

**Cause.** Only a recent timestamp counted as a sign of life, and the default heartbeat is a constant.

**Fix.** A heartbeat that repeats its timestamp counts from its arrival. A lagging clock or queue still gives old timestamps that advance.
The rule does not apply with `target`, because a gateway that has lost a switch can repeat a cached value in the same way.

**Rejected.** A changing leaf as the default heartbeat would alter what working installations subscribe to.

**Test.** `GnmiSourceTest.heartbeatWithTheTimeOfItsLastChangeCountsWhenItArrives`.

**Cost.** Such a switch is known from its second heartbeat on. Its backlog shows only when a late route change arrives.
