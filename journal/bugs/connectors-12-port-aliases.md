# connectors-12: port aliases turned one cable into two that do not exist

**Found by** an independent model testing with lldpd configured as on SONiC.

**Cause.** A locally assigned port id was taken for an interface name, although it was the alias of another port.

**Fix.** `SwitchPeers` takes such ids for names only if the other end confirms all of them for that pair of switches.
Confirming each cable alone is not enough: the shifted aliases of two crossed cables confirm each other. The only cable
between two switches needs no port ids, and is imported from the two local ports. Others are omitted with a warning.

**Cost.** Parallel cables between switches that announce aliases are not imported.

**Test.** `LldpSourceTest.importsOnlyRealCablesFromPortAliases`.
