# input-8: the LLDP import kept a cable whose port heard another switch

**Found by** an independent model testing the inventory connector.

**How it showed.** A leaf's uplink moved to a switch that did not answer the import, or that was not under `switches` yet. `links.csv` kept the cable to the former spine, with only a warning.

**Cause.** A known cable was removed only if the import had added another one at its port. A neighbor that was left out counted as no neighbor.

**Fix.** A known cable is also removed, with a warning, if its port has neighbors and each of them contradicts it. A host's cable is contradicted only by a listed switch, because a host and its virtual machines may announce other names than the inventory has.

**Test.** `LldpSourceTest.removesACableWhosePortHearsASwitchWithoutAReport`.

**Cost.** A cable between two switches that both announce other names than `switches` has is removed too. The warnings name both ports.
