# history-4: a flap ended the reservation of an unused grant (also routes-7)

Found by an independent model testing recorded histories.

Two granted uplinks were down for 25 s, so their drains ended as `verified`. The other two were granted while the first grants were valid.

**Cause.** Only open drains were counted.

**Fix.** `DrainProgress.isReserving` holds until two minutes after `expires_ms`, whatever the state, unless the grant is released. The link itself can be requested again, as after `still_faulty`.

**Test.** `DrainLogTest.countsAGrantAfterAFlapUntilItExpiresOrIsReleased`.

**Cost.** A link that returns within 12 minutes of its grant is no spare capacity for the rest of that time, unless its drain is released.
