# recheck-5: an LLDP import dropped a host whose ports had one description

**Found by** an independent model testing recent fixes. With an existing inventory, it removed such a host's cable that was down.

**Cause.** The fix of connectors-2 identified a host's port by its name, which by default is its description.

**Fix.** Two neighbors are one port only if the port id and the name both agree. The id alone is not enough, because a
bond's members can share a MAC address. The inventory has no port ids, so a known cable is replaced only if LLDP shows
as many ports with its name as the host had.

**Cost.** If one such cable moves while another is down, the former cable stays, with a warning, until `--prune`. If one
is down while the host gets a new port with that description, it counts as moved.

**Test.** `LldpSourceTest.importsKeepsAndMovesHostPortsWithOneDescription`.
